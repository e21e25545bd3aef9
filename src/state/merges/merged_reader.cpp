#include "state/merges/merged_reader.h"

#include <utility>

#include "base/check.h"
#include "state/data/union_cursor.h"

namespace larch::state {
namespace {

constexpr int kStepsBeforeSeek = 2;

std::string in_source(const Merge& merge, std::string_view position) {
  if (position.starts_with(merge.destination.bytes)) return moved(position, merge.destination, merge.source);
  return position < merge.destination.bytes ? merge.source.bytes : Span::subtree(merge.source).end;
}

// Over what is left of a merge's source, under the keys that it has in the destination.
class MovedCursor final : public Cursor {
 public:
  MovedCursor(Reader& base, const RunningMerge& running, Span in_source)
      : merge_(running.merge), source_(base.cursor(std::move(in_source))), marks_(base, running.marks) {}

  bool seek(std::string_view position) override {
    return arrive(source_->seek(in_source(merge_, position)), true);
  }
  bool seek_before(std::string_view position) override {
    return arrive(source_->seek_before(in_source(merge_, position)), false);
  }
  bool next() override { return arrive(source_->next(), true); }
  bool previous() override { return arrive(source_->previous(), false); }
  std::string_view key() const override { return key_; }
  std::string_view value() const override { return source_->value(); }

 private:
  bool arrive(bool found, bool forward) {
    while (found) {
      const Span* done = marks_.covering(source_->key());
      if (done == nullptr) break;
      found = forward ? source_->seek(done->end) : source_->seek_before(done->begin);
    }
    if (found)
      key_.assign(merge_.destination.bytes).append(source_->key().substr(merge_.source.bytes.size()));
    return found;
  }

  const Merge merge_;
  std::unique_ptr<Cursor> source_;
  Marks marks_;
  std::string key_;
};

// Over the nodes that no running kill hides.
class SurvivorsCursor final : public Cursor {
 public:
  SurvivorsCursor(std::unique_ptr<Cursor> all, size_t patience) : all_(std::move(all)), patience_(patience) {}
  void hide(Reader& base, const RunningKill& kill) { kills_.emplace_back(kill, Marks(base, kill.marks)); }

  bool seek(std::string_view position) override { return arrive(all_->seek(position), true); }
  bool seek_before(std::string_view position) override { return arrive(all_->seek_before(position), false); }
  bool next() override { return arrive(all_->next(), true); }
  bool previous() override { return arrive(all_->previous(), false); }
  std::string_view key() const override { return all_->key(); }
  std::string_view value() const override { return all_->value(); }

 private:
  std::optional<Span> hidden_around(std::string_view key) {
    for (auto& [kill, marks] : kills_) {
      if (!kill.left.contains(key)) continue;
      std::optional<Span> killed = kill.only ? kill.only->around(key) : kill.left;
      if (!killed || marks.covering(key) != nullptr) continue;
      if (!kill.only) return common(kill.left, marks.gap_around(key));
      if (patience_-- == 0) throw Error(Status::retry, "a large transaction's kills are in the way");
      return killed;
    }
    return std::nullopt;
  }
  bool arrive(bool found, bool forward) {
    while (found) {
      const std::optional<Span> hidden = hidden_around(all_->key());
      if (!hidden) break;
      LARCH_CHECK(hidden->contains(all_->key()));  // Or this would never end.
      // Most of a purge's kills are small, and a step is far quicker than a seek.
      for (int steps = 0; found && hidden->contains(all_->key()); ++steps) {
        if (steps < kStepsBeforeSeek) {
          found = forward ? all_->next() : all_->previous();
        } else {
          found = forward ? all_->seek(hidden->end) : all_->seek_before(hidden->begin);
        }
      }
    }
    return found;
  }

  const std::unique_ptr<Cursor> all_;
  size_t patience_;
  std::vector<std::pair<RunningKill, Marks>> kills_;
};

}  // namespace

Span source_of(const Merge& merge, const Span& span) {
  return {in_source(merge, span.begin), in_source(merge, span.end)};
}

std::array<Span, 3> in_way_of(const Merge& merge, const Merge& running) {
  const Span destination = Span::subtree(merge.destination);
  return {source_of(running, Span::subtree(merge.source)), source_of(running, destination),
          common(destination, Span::subtree(running.source))};
}

std::optional<std::string> MergedReader::get(std::string_view key) {
  for (const auto& [merge, position, marks] : running_.merges) {
    if (!key.starts_with(merge.destination.bytes)) continue;
    const std::string source = moved(key, merge.destination, merge.source);
    if (source < position || Marks(base_, marks).covering(source) != nullptr) continue;
    if (auto value = base_.get(source)) return value;
  }
  for (const auto& [left, marks, only] : running_.kills) {
    if (left.contains(key) && (!only || only->around(key)) && Marks(base_, marks).covering(key) == nullptr)
      return std::nullopt;
  }
  return base_.get(key);
}

std::unique_ptr<Cursor> MergedReader::cursor(Span span) {
  std::unique_ptr<Cursor> cursor = base_.cursor(span);
  const auto is_in_span = [&](const RunningKill& kill) { return kill.left.overlaps(span); };
  if (std::ranges::any_of(running_.kills, is_in_span)) {
    auto survivors = std::make_unique<SurvivorsCursor>(std::move(cursor), running_.most_kills_passed);
    for (const RunningKill& kill : running_.kills) {
      if (is_in_span(kill)) survivors->hide(base_, kill);
    }
    cursor = std::move(survivors);
  }
  for (const RunningMerge& running : running_.merges) {
    if (!overlaps_subtree(span, running.merge.destination)) continue;
    Span left = source_of(running.merge, span);
    left.begin = std::max(left.begin, running.position);
    if (left.empty()) continue;
    cursor = union_of(std::make_unique<MovedCursor>(base_, running, std::move(left)), std::move(cursor));
  }
  return cursor;
}

}  // namespace larch::state
