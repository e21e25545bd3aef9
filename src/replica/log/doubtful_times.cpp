#include "replica/log/doubtful_times.h"

#include <fmt/core.h>

#include "admin/times.h"
#include "server/applier.h"

namespace larch::replica {
namespace {

using state::WallTime;

// Clocks that went back by more, and stayed so until the log before that was deleted, had been ahead.
constexpr WallTime kMostUnnoticed = 24h;
constexpr WallTime kLongestTelling = 1min;  // From a jump until a restarted server has it on the record.

WallTime size_of(const Setback& setback) { return setback.from - setback.to; }

// Clocks drift between a step and its correction.
bool makes_up_for(WallTime leapt, WallTime lost) { return leapt >= lost / 10 * 9; }

bool matches(WallTime leapt, WallTime lost) { return makes_up_for(leapt, lost) && leapt < 2 * lost; }

// An entry without a stamp is dated zero.
std::vector<DatedRun> runs_in(const DatedEntry& dated) {
  return runs_of(server::contents_of(dated.entry), {});
}

bool is_leaders(const DatedRun& run) { return !run.recovered && run.stamp.time != WallTime{}; }

}  // namespace

std::string describe(const Setback& setback) {
  return fmt::format("the servers' clocks went back from {} to {} at entry {}",
                     admin::format_time(setback.from), admin::format_time(setback.to), setback.entry.value);
}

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

DoubtfulTimes::DoubtfulTimes(const storage::Path& folder) {
  try {
    setbacks_ = read_log_head(folder).setbacks.all;
  } catch (const storage::Damaged&) {
    return;  // A search warns of that.
  }
  first_ = first_archived(folder);
  const Index last_step =
      std::max(last_jump_in(folder), setbacks_.empty() ? Index{} : setbacks_.back().entry);
  if (last_step && last_step >= first_) find_leaps(folder);
}

// Entries that are missing or damaged make a leap too, since they may hide one.
void DoubtfulTimes::find_leaps(const storage::Path& folder) {
  std::optional<WallTime> before;
  Term term;
  Index read;
  std::vector<WallTime> told;
  std::optional<WallTime> counted;  // Since `before`.
  for (const Index first : first_entries_of_files(folder)) {
    if (first <= read) continue;
    try {
      LogReader log(folder, first);
      while (const std::optional<DatedEntry> dated = log.next()) {
        read = dated->entry.index;
        if (tells_of_jump(dated->entry)) told.push_back(dated->time);
        const std::optional<WallTime> step = time_counted_in(dated->entry);
        counted = counted && step ? std::optional(*counted + *step) : std::nullopt;
        const DatedRun run = runs_in(*dated).back();
        if (!is_leaders(run) || run.stamp.doubt > WallTime{}) continue;
        if (!before) first_date_ = run.stamp.time;
        if (before) note_step({read, *before, run.stamp.time, dated->entry.term == term}, counted);
        counted = WallTime{};
        before = run.stamp.time;
        term = dated->entry.term;
      }
    } catch (const storage::Damaged&) {
      continue;
    }
  }
  for (Leap& leap : leaps_) {
    const auto is_of_it = [&](WallTime time) {
      return leap.from <= time && time < leap.to + kLongestTelling;
    };
    leap.is_jump |= leap.to - leap.from > kLongSilence && std::ranges::any_of(told, is_of_it);
  }
}

void DoubtfulTimes::note_step(Leap step, std::optional<WallTime> counted) {
  const WallTime size = step.to - step.from;
  step.is_jump = step.is_within_term && counted && !makes_up_for(*counted, size - kLongSilence);
  if (size > Setback::kLeast) leaps_.push_back(step);
  if (!step.is_within_term) new_terms_.push_back(step);
}

// Whether the clocks had jumped over the time, so that the setback brought it for the first time.
bool DoubtfulTimes::was_skipped_before(const Setback& setback, WallTime time) const {
  if (setback.entry <= first_ || time < first_date_) return size_of(setback) > kMostUnnoticed;
  return std::ranges::any_of(leaps_, [&](const Leap& leap) {
    const auto brought_it_earlier = [&](const Setback& other) {
      return leap.entry < other.entry && other.entry < setback.entry && other.to <= time;
    };
    return leap.entry < setback.entry && leap.from <= time && time < leap.to &&
           makes_up_for(leap.to - leap.from, size_of(setback)) &&
           std::ranges::none_of(setbacks_, brought_it_earlier);
  });
}

// How far the clocks went back in all, from the leap up to and with that entry.
WallTime DoubtfulTimes::lost_between(const Leap& leap, Index last) const {
  WallTime lost{};
  for (const Setback& setback : setbacks_) {
    if (leap.entry < setback.entry && setback.entry <= last) lost += size_of(setback);
  }
  return lost;
}

bool DoubtfulTimes::is_in_outage(const Setback& setback) const {
  return std::ranges::any_of(new_terms_, [&](const Leap& change) {
    return change.entry >= setback.entry && change.to < change.from && change.from <= setback.from;
  });
}

// The clocks may have been ahead since a leap of about the setback's size. Either may have come in steps, so
// each reading finds its nearest leap, and the earliest of those counts.
WallTime DoubtfulTimes::start_of_doubt(const Setback& setback) const {
  WallTime start = setback.to;
  // Any leap may be its match that is not too short, since the rest may be an outage, or have put slow clocks
  // right. Even a small setback in an outage was longer by an unknown time.
  if (size_of(setback) > kLongSilence || is_in_outage(setback)) {
    for (const Leap& leap : leaps_) {
      if (leap.entry < setback.entry && leap.to - leap.from > std::max(size_of(setback), kLongSilence))
        start = std::min(start, leap.from);
    }
  }
  for (const bool adds_leaps : {false, true}) {
    for (const bool adds_setbacks : {false, true}) {
      WallTime later_leaps{};
      for (auto leap = leaps_.rbegin(); leap != leaps_.rend(); ++leap) {
        if (leap->entry >= setback.entry) continue;
        const WallTime size = leap->to - leap->from;
        const WallTime lost = adds_setbacks ? lost_between(*leap, setback.entry) : size_of(setback);
        // Any failover would pass for a short leap.
        if (lost > kLongSilence && matches(size + later_leaps, lost)) {
          start = std::min(start, leap->from);
          break;
        }
        if (adds_leaps && size > kLongSilence) later_leaps += size;
      }
    }
  }
  return start;
}

// They may have been behind until later leaps made up for it. Zero if none have.
WallTime DoubtfulTimes::end_of_correction(const Setback& setback) const {
  if (setback.entry < first_) return {};
  WallTime leapt{};
  for (const Leap& leap : leaps_) {
    if (leap.entry <= setback.entry) continue;
    const WallTime size = leap.to - leap.from;
    // A small step restarts no server, so it is not looked for in outages.
    if (std::min(size, size_of(setback)) > kLongSilence) leapt += size;
    if (makes_up_for(leapt, size_of(setback)) || (leap.is_within_term && matches(size, size_of(setback))))
      return leap.to;
  }
  return {};
}

// The last change of leader at which the clocks may still have been ahead by that jump. After a day, only one
// that shows some setback counts.
std::optional<DoubtfulTimes::Leap> DoubtfulTimes::hidden_correction_of(const Leap& jump) const {
  std::optional<Leap> last;
  const auto is_corrected_by_it = [&](const Setback& setback) {
    return end_of_correction(setback) == jump.to && jump.to - jump.from < 2 * size_of(setback);
  };
  if (!jump.is_jump || std::ranges::any_of(setbacks_, is_corrected_by_it)) return last;
  for (const Leap& change : new_terms_) {
    if (change.entry <= jump.entry) continue;
    if (makes_up_for(lost_between(jump, change.entry - 1), jump.to - jump.from)) break;
    if (change.to < change.from || change.from - jump.to < kMostUnnoticed) last = change;
  }
  return last;
}

std::optional<std::string> DoubtfulTimes::objection_to(WallTime time, Index start) const {
  for (const Setback& setback : setbacks_) {
    const WallTime first = start_of_doubt(setback);
    const WallTime corrected = end_of_correction(setback);
    const WallTime end = std::max(setback.from, corrected);
    if (time < first || time >= end) continue;
    // While clocks are set one by one, the dates can go back, ahead past this time, and back for good.
    const bool has_wavered = std::ranges::any_of(leaps_, [&](const Leap& leap) {
      const auto undoes_it = [&](const Setback& later) {
        return leap.entry < later.entry && later.entry <= start;
      };
      return leap.to == corrected && leap.from <= time && std::ranges::any_of(setbacks_, undoes_it);
    });
    if ((time >= corrected || has_wavered) && setback.entry <= start && was_skipped_before(setback, time))
      continue;
    return fmt::format("{}, so a time from {} to {} names no one point in the log", describe(setback),
                       admin::format_time(first), admin::format_time(end));
  }
  for (const Leap& leap : leaps_) {
    const std::optional<Leap> change = hidden_correction_of(leap);
    if (!change || time < leap.from || time >= std::min(change->from, change->to)) continue;
    if (change->entry <= start) continue;  // The clocks have gone back since, which is judged above.
    return fmt::format(
        "the servers' clocks jumped from {} to {} at entry {}, and perhaps went back in the outage before "
        "entry {}, "
        "so a time from the one to the other names no one point in the log",
        admin::format_time(leap.from), admin::format_time(leap.to), leap.entry.value, change->entry.value);
  }
  return std::nullopt;
}

}  // namespace larch::replica
