#pragma once

#include <algorithm>
#include <utility>

#include "wire/session_messages.h"

namespace larch::client {

// What a client can be sure of about one session's lease, from the first Open on.
class Lease {
 public:
  Instant sure_until() const { return sure_until_; }
  // The same, had no pause shortened it. The wall clock may merely have been set, which should end no wait.
  Instant heard_until() const { return std::max(sure_until_, sure_before_pause_); }

  Instant open_sent() const { return open_sent_; }
  Instant open_due() const { return open_in_flight_ ? repeat_open_at_ : Instant{}; }
  void on_open_sent(Instant now) {
    open_repeated_ |= std::exchange(open_in_flight_, true);
    // An answer doesn't say which copy it is for, so the lease counts from the oldest that may be in flight.
    if (!open_repeated_) open_sent_ = now;
    repeat_open_at_ = now + kOpenPeriod;
  }
  bool on_open_answered() { return std::exchange(open_in_flight_, false); }  // False if none was awaited.
  void on_open_lost() { open_in_flight_ = open_repeated_ = false; }
  void on_opened() { sure_until_ = open_sent_ + kSureLease; }

  void on_renewed(Instant ping_sent) { sure_until_ = std::max(sure_until_, ping_sent + kSureLease); }
  void on_pause(Duration length, bool is_opening) {
    sure_before_pause_ = std::max(sure_before_pause_, is_opening ? open_sent_ + kSureLease : sure_until_);
    sure_until_ -= length;
    open_sent_ -= length;
  }

 private:
  // Cluster time may count up to one tick from before the renewal against the lease.
  static constexpr Duration kSureLease = shortened_for_drift(kSessionLease) - 250ms;
  // No ping can name a session until its Open is answered, and a leader that is catching up on its log may
  // take longer than a lease for that. A repeated Open renews it meanwhile.
  static constexpr Duration kOpenPeriod = 3s;

  Instant sure_until_;
  Instant sure_before_pause_;
  Instant open_sent_;
  Instant repeat_open_at_;
  bool open_in_flight_ = false;
  bool open_repeated_ = false;
};

}  // namespace larch::client
