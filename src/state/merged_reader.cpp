#include "state/merged_reader.h"

#include <utility>

#include "state/union_cursor.h"

namespace larch::state {
namespace {

// Over a merge's source, under the keys that it has in the destination.
class MovedCursor final : public Cursor {
 public:
  MovedCursor(Reader& base, const Merge& merge, const Span& span)
      : merge_(merge), source_(base.cursor({in_source(span.begin), in_source(span.end)})) {}

  bool seek(std::string_view position) override { return arrive(source_->seek(in_source(position))); }
  bool seek_before(std::string_view position) override {
    return arrive(source_->seek_before(in_source(position)));
  }
  bool next() override { return arrive(source_->next()); }
  bool previous() override { return arrive(source_->previous()); }
  std::string_view key() const override { return key_; }
  std::string_view value() const override { return source_->value(); }

 private:
  std::string in_source(std::string_view position) const {
    if (position.starts_with(merge_.destination.bytes))
      return moved(position, merge_.destination, merge_.source);
    return position < merge_.destination.bytes ? merge_.source.bytes : Span::subtree(merge_.source).end;
  }

  bool arrive(bool found) {
    if (found)
      key_.assign(merge_.destination.bytes).append(source_->key().substr(merge_.source.bytes.size()));
    return found;
  }

  const Merge& merge_;
  std::unique_ptr<Cursor> source_;
  std::string key_;
};

}  // namespace

std::optional<std::string> MergedReader::get(std::string_view key) {
  for (const Merge& merge : merges_) {
    if (!key.starts_with(merge.destination.bytes)) continue;
    if (auto value = base_.get(moved(key, merge.destination, merge.source))) return value;
  }
  return base_.get(key);
}

std::unique_ptr<Cursor> MergedReader::cursor(Span span) {
  std::unique_ptr<Cursor> cursor = base_.cursor(span);
  for (const Merge& merge : merges_) {
    if (!span.overlaps(Span::subtree(merge.destination))) continue;
    cursor = union_of(std::make_unique<MovedCursor>(base_, merge, span), std::move(cursor));
  }
  return cursor;
}

}  // namespace larch::state
