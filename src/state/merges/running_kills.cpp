#include "state/merges/running_kills.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace larch::state {
namespace {

constexpr MarksId kFirstKillMarks{0x8000};  // Those below are the merges'.
constexpr size_t kGapsSweptAtOnce = 64;

}  // namespace

RunningKills::RunningKills(Ledger& ledger, const Rows& rows, Overlay& pending)
    : ledger_(ledger), pending_(pending), kills_(rows.only<std::vector<RunningKill>>(Table::running_kills)) {}

void RunningKills::add(Span span) {
  LARCH_CHECK(!span.empty());
  kills_.push_back({std::move(span)});
  changed_ = true;
}

size_t RunningKills::count_within(const Span& killed) const {
  return static_cast<size_t>(
      std::ranges::count_if(kills_, [&](const RunningKill& kill) { return covers(killed, kill.left); }));
}

void RunningKills::drop_within(const Span& killed) {
  const auto dropped = std::erase_if(kills_, [&](const RunningKill& kill) {
    if (covers(killed, kill.left)) drop_marks(pending_, kill.marks);
    return covers(killed, kill.left);
  });
  changed_ |= dropped > 0;
}

void RunningKills::uncover(const Key& key) {
  for (RunningKill& kill : kills_) {
    if (!kill.left.contains(key.bytes) || Marks(pending_, kill.marks).covering(key.bytes) != nullptr)
      continue;
    for (MarksId free = kFirstKillMarks; !kill.marks; ++free) {
      if (std::ranges::count(kills_, free, &RunningKill::marks) > 0) continue;
      kill.marks = free;
      changed_ = true;
    }
    pending_.put(key.bytes, std::nullopt);
    add_mark(pending_, kill.marks, Span::node(key));
  }
}

void RunningKills::sweep(absl::FunctionRef<bool(const Span&)> is_needed) {
  size_t steps_left = kGapsSweptAtOnce;
  for (RunningKill& kill : kills_) {
    if (is_needed(kill.left)) continue;
    for (Span& left = kill.left; steps_left > 0 && !left.empty(); --steps_left) {
      if (Marks marks(pending_, kill.marks); const Span* written = marks.covering(left.begin))
        left.begin = written->end;
      changed_ = true;
      if (left.empty()) break;
      Span gap = common(left, Marks(pending_, kill.marks).gap_around(left.begin));
      left.begin = gap.end;
      pending_.clear(std::move(gap));
    }
  }
  std::erase_if(kills_, [this](const RunningKill& kill) {
    if (kill.left.empty()) drop_marks(pending_, kill.marks);
    return kill.left.empty();
  });
}

bool RunningKills::any_in(const Key& root) const {
  return std::ranges::any_of(kills_,
                             [&](const RunningKill& kill) { return overlaps_subtree(kill.left, root); });
}

bool RunningKills::save() {
  if (!std::exchange(changed_, false)) return false;
  if (kills_.empty()) {
    ledger_.erase(Table::running_kills, OnlyRow{});
  } else {
    ledger_.put(Table::running_kills, OnlyRow{}, kills_);
  }
  return true;
}

}  // namespace larch::state
