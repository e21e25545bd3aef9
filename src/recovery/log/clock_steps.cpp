#include "recovery/log/clock_steps.h"

#include <fmt/format.h>

#include <functional>
#include <map>

#include "admin/times.h"
#include "server/applier.h"

namespace larch::recovery {
namespace {

using state::WallTime;

constexpr WallTime kLongestTelling = 1min;  // From a jump until a restarted server has it on the record.
constexpr size_t kStepsNamed = 3;

// An entry without a stamp is dated zero.
std::vector<DatedRun> runs_in(const DatedEntry& dated) {
  return runs_of(server::contents_of(dated.entry), {});
}

bool is_leaders(const DatedRun& run) { return !run.recovered && run.stamp.time != WallTime{}; }

// From one sure stamp of a leader to the next.
struct Interval {
  Index entry;  // At its end.
  WallTime from{};
  WallTime to{};
  std::optional<WallTime> counted;  // By the leader's steady clock, unless there was a stall or an outage.
  bool changes_leader = false;
  bool tells_of_jump = false;
};

// The first has no length. Entries that are missing or damaged pass for an outage.
void for_each_interval(const storage::Path& folder, const std::function<void(const Interval&)>& visit) {
  Interval interval;
  consensus::EntryId read;
  for (const Index first : first_entries_of_files(folder)) {
    if (first <= read.index) continue;
    try {
      LogReader log(folder, first);
      while (const std::optional<DatedEntry> dated = log.next()) {
        const consensus::Entry& entry = dated->entry;
        const std::optional<WallTime> tick = time_counted_in(entry);
        interval.changes_leader |= read.index && (entry.term != read.term || entry.index != read.index + 1);
        interval.tells_of_jump |= tells_of_jump(entry);
        const bool is_counted = interval.counted && tick && !interval.changes_leader;
        interval.counted = is_counted ? std::optional(*interval.counted + *tick) : std::nullopt;
        read = entry.id();
        const DatedRun run = runs_in(*dated).back();
        if (!is_leaders(run) || run.stamp.doubt > WallTime{}) continue;
        if (!interval.entry) interval.from = run.stamp.time;
        interval.entry = entry.index;
        interval.to = run.stamp.time;
        visit(interval);
        interval = {.entry = entry.index, .from = interval.to, .counted = WallTime{}};
      }
    } catch (const storage::Damaged&) {
      continue;
    }
  }
}

struct Steps {
  std::map<Index, Interval> all;
  WallTime sum{};
  Index last_outage;

  static WallTime size_of(const Interval& step) { return step.to - step.from - step.counted.value_or(0s); }

  void add(const Interval& step) {
    if (all.emplace(step.entry, step).second) sum += size_of(step);
  }
};

Steps steps_in(const storage::Path& folder) {
  Steps steps;
  std::optional<Interval> leap;
  std::optional<Interval> silence;
  for_each_interval(folder, [&](const Interval& interval) {
    const WallTime size = Steps::size_of(interval);
    // A pause between a leader's two clock readings is counted only in its next entry.
    const std::optional<Interval> before = std::exchange(leap, std::nullopt);
    if (before && interval.counted) steps.add(*before);
    if (interval.counted && size > Setback::kLeast) leap = interval;
    if (size < -Setback::kLeast) steps.add(interval);
    if (size > kLongSilence) silence = interval;
    // A long jump restarts the servers, so only their word tells it from an outage.
    if (interval.tells_of_jump && silence && interval.to < silence->to + kLongestTelling) steps.add(*silence);
    if (interval.changes_leader) steps.last_outage = interval.entry;
  });
  return steps;
}

bool has_steps(const storage::Path& folder) try {
  const std::vector<Setback> setbacks = read_log_head(folder).setbacks.all;
  const Index last = std::max(last_jump_in(folder), setbacks.empty() ? Index{} : setbacks.back().entry);
  return last && last >= first_archived(folder);
} catch (const storage::Damaged&) {
  return false;  // A search warns of that.
}

// Where one way of reading a time puts it.
struct Reading {
  Index entry;  // The last one by then. None if the log begins later.
  // Both are by the log's first clock, had it never been stepped.
  WallTime made{};
  WallTime meant{};
  auto operator<=>(const Reading&) const = default;
};

std::vector<Reading> readings_of(const storage::Path& folder, const Steps& steps, WallTime time,
                                 Index start) {
  std::optional<Reading> first_shown;
  std::optional<Reading> searched;
  bool has_search_ended = false;
  Reading backwards{{}, time - steps.sum, time - steps.sum};
  Reading forwards{{}, time, time};
  Reading here;
  WallTime stepped{};
  for_each_interval(folder, [&](const Interval& interval) {
    const bool is_step = steps.all.contains(interval.entry);
    if (!first_shown && !is_step && interval.from <= time && time < interval.to &&
        interval.to - interval.from <= kLongSilence)
      first_shown = here;
    if (is_step) stepped += Steps::size_of(steps.all.at(interval.entry));
    here = {interval.entry, interval.to - stepped, time - stepped};
    has_search_ended |= interval.entry >= start && interval.to > time;
    if (!has_search_ended && interval.to <= time) searched = here;
    if (here.made <= backwards.meant) backwards = {here.entry, here.made, backwards.meant};
    if (here.made <= forwards.meant) forwards = {here.entry, here.made, forwards.meant};
  });
  std::vector readings{backwards};
  if (first_shown) readings.push_back(*first_shown);
  if (searched) readings.push_back(*searched);
  if (steps.last_outage > searched.value_or(backwards).entry) readings.push_back(forwards);
  return readings;
}

std::string words_for(const Steps& steps) {
  std::vector<std::string> latest;
  for (auto each = steps.all.rbegin(); each != steps.all.rend() && latest.size() < kStepsNamed; ++each) {
    const Interval& step = each->second;
    latest.insert(
        latest.begin(),
        fmt::format("{} from {} to {} at entry {}", Steps::size_of(step) < 0s ? "went back" : "jumped",
                    admin::format_time(step.from), admin::format_time(step.to), step.entry.value));
  }
  return fmt::format("the servers' clocks {}", fmt::join(latest, ", and the clocks "));
}

}  // namespace

// Only a leader's own stamp speaks for the entries before it.
std::optional<WallTime> latest_date(const storage::Path& folder, Index entry) {
  std::optional<WallTime> latest;
  try {
    for (; entry; entry = entry - 1) {
      const std::optional<DatedEntry> dated = LogReader(folder, entry).next();
      if (!dated) break;
      const std::vector<DatedRun> runs = runs_in(*dated);
      for (const DatedRun& run : runs) latest = std::max(latest.value_or(dated->time), run.stamp.latest());
      if (std::ranges::any_of(runs, is_leaders)) break;
    }
  } catch (const storage::Damaged&) {
    return latest;  // The archive goes back no further.
  }
  return latest;
}

std::optional<std::string> doubt_about(const storage::Path& folder, WallTime time, Index start) {
  if (!has_steps(folder)) return std::nullopt;
  const Steps steps = steps_in(folder);
  const auto [first, last] = std::ranges::minmax(readings_of(folder, steps, time, start));
  if (steps.all.empty() || first.entry == last.entry || last.meant - first.made <= Setback::kLeast)
    return std::nullopt;
  return fmt::format("{}. So that time may be as early as {}, or as late as entry {}", words_for(steps),
                     first.entry ? fmt::format("entry {}", first.entry.value) : "before the archive begins",
                     last.entry.value);
}

}  // namespace larch::recovery
