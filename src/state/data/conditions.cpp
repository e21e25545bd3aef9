#include "state/data/conditions.h"

#include <fmt/core.h>

#include <utility>

#include "tree/range_condition.h"

namespace larch::state {

class MeteredReader::MeteredCursor final : public Cursor {
 public:
  MeteredCursor(MeteredReader& meter, std::unique_ptr<Cursor> base) : meter_(meter), base_(std::move(base)) {}

  bool seek(std::string_view position) override { return count(base_->seek(position)); }
  bool seek_before(std::string_view position) override { return count(base_->seek_before(position)); }
  bool next() override { return count(base_->next()); }
  bool previous() override { return count(base_->previous()); }
  std::string_view key() const override { return base_->key(); }
  std::string_view value() const override { return base_->value(); }

 private:
  bool count(bool found) {
    if (found) meter_.read_.passed += value().size();
    meter_.check();
    return found;
  }

  MeteredReader& meter_;
  const std::unique_ptr<Cursor> base_;
};

std::optional<std::string> MeteredReader::get(std::string_view key) {
  std::optional<std::string> value = base_.get(key);
  if (value) read_.got += value->size();
  check();
  return value;
}

void MeteredReader::check() const {
  if (read_.got > most_.got)
    throw Error(Status::limit, fmt::format("{} read at most {} bytes", who_, most_.got));
  if (read_.passed > most_.passed || bytes() > most_in_all_) throw Error(Status::retry, kConditionsUntested);
}

std::unique_ptr<Cursor> MeteredReader::cursor(Span span) {
  return std::make_unique<MeteredCursor>(*this, base_.cursor(std::move(span)));
}

bool holds(const Condition& condition, Reader& tree, size_t& answer_bytes) {
  const std::string& key = condition.key.bytes;
  switch (condition.test) {
    case Test::equals:
      return tree.get(key) == condition.value;
    case Test::has_value:
      return tree.get(key).has_value();
    case Test::no_value:
      return !tree.get(key).has_value();
    case Test::exists:
      return tree.cursor(Span::subtree(condition.key))->seek(key);
    case Test::absent:
      return !tree.cursor(Span::subtree(condition.key))->seek(key);
    case Test::same_answer:
      return RangeCondition::of(condition).holds(tree, answer_bytes);
  }
  return false;
}

}  // namespace larch::state
