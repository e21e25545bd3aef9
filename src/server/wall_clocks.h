#pragma once

#include <map>
#include <optional>
#include <span>

#include "consensus/log/disk.h"
#include "server/options.h"
#include "state/notes.h"
#include "wire/cluster_messages.h"

namespace larch::server {

// Dates what this server logs or keeps. Each Raft frame carries its sender's wall clock, so one that is wrong
// can be outvoted. Without Options::wall_clock, there are no readings and no stamps.
class WallClocks {
 public:
  // Clocks that are this close agree.
  static constexpr state::WallTime kTolerance = 100ms;

  WallClocks(ServerId self, const Options& options) : self_(self), options_(options) {}

  std::optional<wire::ClockReading> reading_for(ServerId peer);
  void on_reading(ServerId peer, const wire::ClockReading& reading);

  // The middle clock of the voters. If some are unknown and the rest disagree, the one that the log bears
  // out, or else the span in which it must lie.
  std::optional<state::Stamp> stamp_as_leader(const consensus::Membership& membership);
  // The same, but a follower hears only its leader.
  std::optional<state::Stamp> stamp_as_follower(ServerId leader);
  // False if that stamp would rest on this server's clock alone, as when it has given up on its leader.
  bool can_stamp_as_follower(ServerId leader) const;

  // The best one time, in any role. Of clocks that disagree, it believes the one that the log bears out.
  state::WallTime date(const consensus::Membership& membership);
  // The entry has only just committed.
  void on_committed(const consensus::Entry& entry);

 private:
  using Time = std::chrono::microseconds;

  // Bounds on a wall clock less our steady clock. A slow link widens them, but never makes them wrong.
  struct Offset {
    Time least{};
    Time most{};
    Time measured{};

    bool is_apart_from(const Offset& other, Time slack = {}) const {
      return least > other.most + slack || most < other.least - slack;
    }
  };
  struct Peer {
    Time last_steady{};
    std::optional<Offset> offset;
    std::optional<Offset> steady_offset;  // The same for its steady clock, by its last reading.
  };

  Time steady() const;
  const Offset* recent_offset(ServerId peer, Time now) const;
  std::optional<state::Stamp> stamp(std::span<const ServerId> voters, size_t quorum);
  bool is_borne_out(Time steady, Time clock) const;  // By the log's last sure stamp.
  void complain(Time steady, Time own, const state::Stamp& stamp);

  const ServerId self_;
  const Options& options_;
  std::map<ServerId, Peer> peers_;
  Time next_complaint_{};
  std::optional<Time> logged_offset_;  // The log's last sure stamp, less our steady clock then.
  Time next_look_at_log_{};
};

}  // namespace larch::server
