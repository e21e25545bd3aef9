#pragma once

#include <optional>
#include <set>

#include "consensus/raft.h"

namespace larch::server {

// Whether that server's address names this one's host. If so, to move work there would gain no processor.
bool shares_host(const consensus::Raft& raft, ServerId other);

// Notices that this server's machine keeps denying it a processor, for too short a time to cause an election.
// Every call then waits for that, if it leads. See journal/bugs/starved-servers.md.
class StarvationWatch {
 public:
  // `time_starved` is the Host's.
  void measure(Instant now, Duration time_starved);
  bool is_starved() const { return is_starved_; }
  // Never in the rest after a handover, as a follower may seem fed only because it wants so little.
  bool is_well_fed() const;

  void on_report(ServerId from, bool could_lead);
  // On a starved leader: whom to hand over to, if it is time.
  std::optional<ServerId> choose_heir(Instant now, const consensus::Raft& raft);

 private:
  Instant period_start_ = kNever;
  Duration starved_before_{};
  unsigned bad_periods_ = 0;  // Both in a row.
  unsigned good_periods_ = 0;
  bool is_starved_ = false;
  std::set<ServerId> could_lead_;
  Instant next_choice_ = Instant::min();
  Instant gave_way_at_ = Instant::min();
  Duration rest_{};
};

}  // namespace larch::server
