#pragma once

#include <optional>
#include <string>

#include "replica/log/log_archive.h"

// What the dates in an archived log leave open. `folder` is that log's.
namespace larch::replica {

std::string describe(const Setback& setback);

// The latest that this entry, or any before it, may have been made, unless the clocks were set back. None if
// the archive lacks it.
std::optional<state::WallTime> latest_date(const storage::Path& folder, Index entry);

// The dates on one side of a setback are wrong. That puts in doubt the times that came twice, and all up to
// the leap ahead, before or after it, that made up for it. Servers that are stopped to have their clocks put
// back hide as much of the setback as they are down, so a change of leader after a jump ahead counts too.
class DoubtfulTimes {
 public:
  // Reads the whole log, if there is a setback or a jump in it.
  explicit DoubtfulTimes(const storage::Path& folder);

  // Why the time names no one point in the log, if so. `start` is the entry of a backup that every clock
  // dates no later, if there is one.
  std::optional<std::string> objection_to(state::WallTime time, Index start) const;

 private:
  // Nothing is dated between two times. The cluster was down, or its clocks jumped ahead.
  struct Leap {
    Index entry;  // The first after it.
    state::WallTime from{};
    state::WallTime to{};
    bool is_within_term = false;
    bool is_jump = false;  // A server knew that less time had passed.
  };

  void find_leaps(const storage::Path& folder);
  void note_step(Leap step, std::optional<state::WallTime> counted);
  bool is_in_outage(const Setback& setback) const;
  bool was_skipped_before(const Setback& setback, state::WallTime time) const;
  state::WallTime lost_between(const Leap& leap, Index last) const;
  state::WallTime start_of_doubt(const Setback& setback) const;
  state::WallTime end_of_correction(const Setback& setback) const;
  std::optional<Leap> hidden_correction_of(const Leap& jump) const;

  std::vector<Setback> setbacks_;
  Index first_;  // Of the entries that are still there.
  state::WallTime first_date_ = state::WallTime::max();
  std::vector<Leap> leaps_;
  std::vector<Leap> new_terms_;  // Of any size, and either way.
};

}  // namespace larch::replica
