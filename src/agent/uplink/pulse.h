#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <random>

#include "wire/cluster_messages.h"

namespace larch::agent {

// When an attached agent sends heartbeats. They show that the leader is there, and renew the cache's lease.
//
// Alone, a heartbeat costs three packets with the acknowledgement of its reply. So it leaves early if it can
// share a packet, and else as late as the lease allows. Under a packet budget the lease is let lapse instead:
// most actions begin with a round trip anyway, and that brings it back.
class Pulse {
 public:
  enum class Company { none, pings, call };  // What else is leaving, least reason for a lease first.
  struct Moment {
    Instant now;
    Company company = Company::none;
    bool holds_ranges = false;
    bool lets_lapse = false;
  };

  Pulse(Instant first_beat, Duration attach_trip, uint64_t seed)
      : random_(seed), trips_{attach_trip, attach_trip}, due_(first_beat) {}

  std::optional<wire::Heartbeat> poll(const Moment& moment);
  // The end of the lease that it gives, if any.
  std::optional<Instant> on_reply(Instant now, const wire::HeartbeatReply& reply);
  // Call at each recall. True if they come so often that a lease costs more packets than it saves.
  bool is_pestered(Instant now);
  // False while a renewal may be on its way.
  bool can_end_lease() const { return unanswered_since_ == kNever; }
  void on_lease_ended() { lease_asked_ = false; }
  void on_heard() { answer_due_ = kNever; }
  Instant next_poll() const { return unanswered_since_ == kNever ? std::min(due_, answer_due_) : kNever; }
  Instant unanswered_since() const { return unanswered_since_; }
  // One late answer says more of the leader than of the link.
  Duration round_trip() const { return std::min(trips_[0], trips_[1]); }

 private:
  Duration jittered(Duration period);

  std::minstd_rand random_;
  std::array<Instant, 4> recalled_at_{};  // Oldest first.
  std::array<Duration, 2> trips_;         // Likewise.
  wire::HeartbeatId tag_;
  Instant beat_at_;
  bool lease_asked_ = false;  // These two by the last heartbeat.
  bool keeps_lease_ = false;
  Instant unanswered_since_ = kNever;
  Instant due_;
  Instant answer_due_ = kNever;  // If nothing is heard by then, a call may have been lost.
};

}  // namespace larch::agent
