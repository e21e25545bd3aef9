#include "recovery/log/moment.h"

#include <fmt/core.h>

#include "admin/times.h"
#include "base/log.h"
#include "recovery/log/clock_steps.h"
#include "recovery/log/log_archive.h"
#include "server/applier.h"

namespace larch::recovery {
namespace {

constexpr const char* kGoByEntries = "Find the entry with `larch history`, and use --at-entry";

[[noreturn]] void fail_at_end(const Point& end) {
  throw std::runtime_error(fmt::format(
      "the archived log ends before that, at {} with entry {}; `--at latest` takes all that there is",
      admin::format_time(end.time.value()), end.last.value));
}

// The clocks don't show that a backup is no later than a time.
struct BackupInDoubt : std::runtime_error {
  using std::runtime_error::runtime_error;
};

void refuse_if_in_doubt(const storage::Path& folder, state::WallTime time, Index start,
                        const char* advice = kGoByEntries) {
  if (const std::optional<std::string> doubt = doubt_about(folder, time, start))
    throw std::runtime_error(fmt::format("{}. {}", *doubt, advice));
}

// A bad head must not keep anyone from the log before it.
Point start_of(const LogReader& log, const Backup& backup) {
  Point point = Point::of(backup);
  try {
    point.setbacks = log.head().setbacks.all;
    std::erase_if(point.setbacks, [&](const Setback& setback) { return setback.entry <= point.last; });
  } catch (const storage::Damaged& damage) {
    log::warning("can't tell whether the servers' clocks went back: {}", damage.what());
  }
  return point;
}

void warn_of_silence(state::WallTime before, state::WallTime after) {
  if (after - before <= kLongSilence) return;
  log::warning(
      "nothing is dated between {} and {}. Unless the cluster was down then, its clocks jumped, and later "
      "entries may have been made by that time",
      admin::format_time(before), admin::format_time(after));
}

// Moves on to the last file that surely begins before the moment. It passes no gap.
void skim(const Archive& archive, const Point& start, LogReader& log,
          const std::function<bool(const DatedEntry&)>& is_before) {
  const storage::Path folder = archive.log_folder(start.backup.cluster);
  try {
    Index last = log.head().last.index;
    for (const Gap& gap : log.head().gaps) {
      if (gap.resumes > start.last) last = std::min(last, gap.after);
    }
    const std::vector<Index> firsts = first_entries_of_files(folder);
    std::optional<LogReader> found;
    for (auto low = std::ranges::upper_bound(firsts, start.last),
              high = std::ranges::upper_bound(firsts, last);
         low < high;) {
      const auto middle = low + (high - low) / 2;
      if (is_before(LogReader(folder, *middle).next().value())) {
        found.emplace(folder, *middle);
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (found) log = *std::move(found);
  } catch (const storage::Damaged&) {
    return;  // The search names it, if it goes that far.
  }
}

// Stops at the end of the log, if that comes first.
Point read_through(const Archive& archive, const Backup& backup, std::optional<Index> wanted, Search how) {
  LogReader log = log_from(archive, backup);
  Point point = start_of(log, backup);
  if (how == Search::skim)
    skim(archive, point, log,
         [&](const DatedEntry& first) { return !wanted || first.entry.index <= *wanted; });
  for (std::optional<DatedEntry> dated; point.last != wanted && (dated = log.next());) {
    point.last = dated->entry.index;
    point.time = dated->time;
  }
  return point;
}

// Each search gives none if the backup is later than the moment, or if the log has yet to reach the backup.

std::optional<Point> search_from(const Archive& archive, const Backup& backup, Latest /*moment*/,
                                 Search how) {
  return read_through(archive, backup, std::nullopt, how);
}

std::optional<Point> search_from(const Archive& archive, const Backup& backup, Index wanted, Search how) {
  if (backup.listing.index > wanted) return std::nullopt;
  if (backup.listing.index == wanted) return Point::of(backup);
  Point point = read_through(archive, backup, wanted, how);
  if (point.last == wanted) return point;
  if (point.time) fail_at_end(point);
  return std::nullopt;
}

// Finds the last inputs that are surely no later than a time, and the first that are surely later. Everything
// before the former is then in, whatever its own stamp, so a result is always a state that the cluster had.
class TimeSearch {
 public:
  TimeSearch(Point start, state::WallTime time, bool start_may_be_later)
      : time_(time), point_(std::move(start)), is_doubtful_(start_may_be_later) {}

  // False once the time has passed.
  bool add(const DatedEntry& dated) {
    const Index index = dated.entry.index;
    const std::vector<DatedRun> runs = runs_of(server::contents_of(dated.entry), dated.time);
    for (const DatedRun& run : runs) {
      if (run.stamp.time > time_) return false;
      // A deposit may be older than what comes before it, and an entry without a stamp has no date of its
      // own.
      const bool vouches = !is_doubtful_ || (!run.recovered && !dated.entry.payload.empty());
      if (run.stamp.latest() <= time_ && vouches) {
        accept(index, run, &run == &runs.back());
      } else {
        doubt(index, run);
      }
    }
    return true;
  }

  // None if the backup itself is later.
  std::optional<Point> result() const {
    if (first_open_) {
      const std::string why = fmt::format(
          "the servers' clocks differed by {:.1f} s then, so it is not known which writes of entries {} to "
          "{} were made by that time. {}",
          seconds_in(doubt_), first_open_.value, last_open_.value, kGoByEntries);
      if (!point_.time) throw BackupInDoubt(why);
      throw std::runtime_error(why);
    }
    if (!point_.time || (point_.inputs && point_.last == point_.backup.listing.index)) return std::nullopt;
    return point_;
  }

 private:
  void accept(Index index, const DatedRun& run, bool ends_entry) {
    point_.last = index;
    point_.time =
        run.recovered ? std::max(point_.time.value_or(run.stamp.time), run.stamp.time) : run.stamp.time;
    point_.inputs = ends_entry ? std::nullopt : std::optional(run.end);
    is_doubtful_ = false;
    doubt_ = {};
    first_open_ = {};
  }

  void doubt(Index index, const DatedRun& run) {
    is_doubtful_ = true;
    doubt_ = std::max(doubt_, run.stamp.doubt);
    if (!run.writes && point_.time) return;  // The backup's own entry stands for all the writes in it.
    if (!first_open_) first_open_ = index;
    last_open_ = index;
  }

  const state::WallTime time_;
  Point point_;
  // These are about what has come since the point.
  bool is_doubtful_ = false;
  state::WallTime doubt_{};
  Index first_open_;  // The entries whose writes may be on either side of the time.
  Index last_open_;
};

// Of the backup's own entry, if the archive has it.
std::optional<state::WallTime> archived_time(const Archive& archive, const Backup& backup) {
  try {
    const std::optional<DatedEntry> own =
        LogReader(archive.log_folder(backup.cluster), backup.listing.index).next();
    return own ? std::optional(own->time) : std::nullopt;
  } catch (const storage::Damaged&) {
    return std::nullopt;
  }
}

bool clocks_went_back_over(const Archive& archive, const Backup& backup, state::WallTime time) {
  try {
    return std::ranges::any_of(read_log_head(archive.log_folder(backup.cluster)).setbacks.all,
                               [&](const Setback& setback) { return setback.repeats(time); });
  } catch (const storage::Damaged&) {
    return true;
  }
}

// The machine that took it may have had a fast clock, so the servers' must agree, unless they were set back.
bool is_later(const Archive& archive, const Backup& backup, state::WallTime time) {
  const state::WallTime began = admin::parse_time(backup.began);
  if (began > time && clocks_went_back_over(archive, backup, time)) return true;
  if (backup.fingerprint) return backup.fingerprint->time > time;
  return began > time && archived_time(archive, backup).value_or(began) > time;
}

std::optional<Point> search_from(const Archive& archive, const Backup& backup, state::WallTime time,
                                 Search how) {
  if (is_later(archive, backup, time)) return std::nullopt;
  LogReader log = log_from(archive, backup);
  Point start = start_of(log, backup);
  const storage::Path folder = archive.log_folder(backup.cluster);
  refuse_if_in_doubt(folder, time, backup.listing.index);
  if (how == Search::skim && start.setbacks.empty()) {
    skim(archive, start, log, [&](const DatedEntry& first) {
      const state::Stamp stamp = runs_of(server::contents_of(first.entry), first.time).back().stamp;
      return stamp.doubt == state::WallTime{} && first.time + kLongSilence < time;
    });
  }
  TimeSearch search(std::move(start), time, latest_date(folder, backup.listing.index) > time);
  while (const std::optional<DatedEntry> dated = log.next()) {
    if (search.add(*dated)) continue;
    std::optional<Point> point = search.result();
    if (point) warn_of_silence(*point->time, dated->time);
    return point;
  }
  if (const std::optional<Point> end = search.result()) fail_at_end(*end);
  return std::nullopt;
}

// `--keep` spares the log of every backup that is there at the time, so for any other a missing file is
// damage.
bool came_after_its_log_was_dropped(const Archive& archive, const std::vector<Backup>& backups,
                                    const Backup& backup) {
  const auto was_further = [&](const Backup& other) {
    return other.number < backup.number && other.listing.index > backup.listing.index;
  };
  return (backup.may_be_stale || std::ranges::any_of(backups, was_further)) &&
         backup.log_needed_from() < first_archived(archive.log_folder(backup.cluster));
}

}  // namespace

LogReader log_from(const Archive& archive, const Backup& backup, std::optional<Term> term) {
  const storage::Path folder = archive.log_folder(backup.cluster);
  LogReader log(folder, backup.listing.index);
  const consensus::Entry* own = log.peek();
  if (own == nullptr) return log;
  const auto entry_at = [&](Index index) {
    return index == own->index ? *own : LogReader(folder, index).next().value().entry;
  };
  if (own->term != term.value_or(own->term) ||
      (backup.fingerprint && fingerprint_at(own->index, entry_at) != backup.fingerprint)) {
    throw std::runtime_error(
        fmt::format("backup {0} and the archived log are of different histories at entry {1}, so the cluster "
                    "has lost writes "
                    "that one of them holds. `--backup {0}` with no moment gives that backup alone. For the "
                    "log, name a backup "
                    "from before the two parted",
                    backup.number, own->index.value));
  }
  return log;
}

consensus::Entry Point::cut(consensus::Entry entry) const {
  if (entry.index != last || !inputs) return entry;
  auto contents = codec::decode<state::Entry>(entry.payload.view());
  contents.inputs.resize(*inputs);
  entry.payload = consensus::Payload(codec::encode(contents));
  return entry;
}

void warn_of_setbacks(const Point& point) {
  for (const Setback& setback : point.setbacks)
    log::warning(
        "the servers' clocks went back from {} to {} at entry {}, so the dates on one side of that are "
        "wrong. "
        "If in doubt, go by entries",
        admin::format_time(setback.from), admin::format_time(setback.to), setback.entry.value);
}

Point find_point(const Archive& archive, const std::vector<Backup>& backups, const Moment& moment,
                 Search search) {
  for (auto backup = backups.rbegin(); backup != backups.rend(); ++backup) {
    try {
      std::optional<Point> point =
          std::visit([&](auto wanted) { return search_from(archive, *backup, wanted, search); }, moment);
      if (point) return std::move(*point);
    } catch (const BackupInDoubt&) {
      if (std::next(backup) == backups.rend()) throw;
    }
  }
  throw std::runtime_error(fmt::format(
      "no backup that the archived log carries on from is that old; the oldest began at {}, and has entry {}",
      backups.at(0).began, backups.at(0).listing.index.value));
}

std::vector<Stretch> stretches_from(const Archive& archive, const std::vector<Backup>& backups) {
  const storage::Path folder = archive.log_folder(backups.at(0).cluster);
  std::vector<Stretch> stretches;
  Index first = read_log_head(folder).began;
  const auto add = [&](std::optional<Index> last) {
    std::vector<Backup> within;
    std::ranges::copy_if(backups, std::back_inserter(within), [&](const Backup& backup) {
      return first && backup.listing.index >= first && (!last || backup.listing.index <= *last) &&
             !came_after_its_log_was_dropped(archive, backups, backup);
    });
    if (within.empty()) return;
    const auto oldest = std::ranges::find_if(within, [&](const Backup& backup) {
      try {
        return archive.is_in_log(backup);
      } catch (const storage::Damaged&) {
        return true;  // A replay names the damage, if it goes this far.
      }
    });
    // Failing that, the log has yet to reach them, or a replay will say that it is of another history.
    stretches.push_back({oldest == within.end() ? within.front() : *oldest, last});
  };
  for (const Gap& gap : gaps_in(folder)) {
    add(gap.after);
    first = gap.resumes;
  }
  add(std::nullopt);
  return stretches;
}

std::vector<Point> points_up_to(const Archive& archive, const std::vector<Stretch>& stretches,
                                const Moment& moment, Search search) {
  const auto* until = std::get_if<state::WallTime>(&moment);
  std::vector<Point> points;
  for (const Stretch& stretch : stretches) {
    if (until != nullptr && !points.empty() && is_later(archive, stretch.backup, *until)) break;
    const auto ends_in_time = [&] {
      return until == nullptr ||
             latest_date(archive.log_folder(stretch.backup.cluster), *stretch.last) <= *until;
    };
    if (!stretch.last || !ends_in_time()) {
      points.push_back(find_point(archive, {stretch.backup}, moment, search));
      return points;
    }
    points.push_back(find_point(archive, {stretch.backup}, *stretch.last, search));
    log::warning("the archive has a gap after entry {}, so nothing is known of the writes from there to {}",
                 stretch.last->value,
                 &stretch == &stretches.back()
                     ? "the next backup"
                     : fmt::format("entry {}", (&stretch + 1)->backup.listing.index.value));
  }
  if (until != nullptr && !points.empty())
    refuse_if_in_doubt(archive.log_folder(points.back().backup.cluster), *until,
                       points.back().backup.listing.index);
  return points;
}

void check_that_log_leads_to(const Archive& archive, const Backup& backup) {
  const std::vector<Gap> gaps = gaps_in(archive.log_folder(backup.cluster));
  if (std::ranges::any_of(gaps, [&](const Gap& gap) { return gap.has(backup.listing.index); })) {
    log::warning("backup {} lies in a gap of the archive, so no log can be replayed on it; take another",
                 backup.number);
  } else {
    log_from(archive, backup);
  }
  if (!has_parted(archive.log_folder(backup.cluster))) return;
  const char* parted = "the archive has stopped, since it may hold writes that the cluster has lost";
  if (archive.is_in_log(backup)) return log::warning("{}", parted);
  throw std::runtime_error(fmt::format(
      "{0}, so backup {1} and the archived log may be of different histories. `--backup {1}` with no "
      "moment gives that backup alone",
      parted, backup.number));
}

std::optional<Backup> newest_before(const Archive& archive, const std::vector<Backup>& backups,
                                    state::WallTime time) {
  const storage::Path folder = archive.log_folder(backups.at(0).cluster);
  const auto newest = std::find_if(backups.rbegin(), backups.rend(), [&](const Backup& backup) {
    return !is_later(archive, backup, time) &&
           latest_date(folder, backup.listing.index).value_or(time) < time;
  });
  const bool is_found = newest != backups.rend();
  refuse_if_in_doubt(folder, time, is_found ? newest->listing.index : Index{}, "Leave out --since");
  return is_found ? std::optional(*newest) : std::nullopt;
}

}  // namespace larch::recovery
