#pragma once

#include <array>
#include <map>

#include "server/peers.h"
#include "wire/flow/gauge.h"

namespace larch::server {

// Whether that server's address names this one's host. If so, they share its processors and its port.
bool shares_host(const consensus::Raft& raft, ServerId other);

// Measures what this server would add to a write if it led, in the same way whether or not it does, and
// learns the same of the others.
class PaceMeter {
 public:
  PaceMeter(const consensus::Raft& raft, Peers& peers, const Options& options)
      : raft_(raft), peers_(peers), options_(options) {}

  void on_write(Instant now, uint64_t sequence);
  void on_written(Instant now, uint64_t sequence);
  void on_echo(Instant now, ServerId from, wire::Echo&& echo);
  // At the end of each turn, with the time by which the next is to come.
  void on_polled(Instant now, Instant wake);
  Instant next_round() const { return due_; }
  // At that time. `store_lag` is how long a committed entry has waited to be applied. `computed` is the
  // Host's.
  void measure(Instant now, Duration store_lag, Duration computed);

  // This server's figures, as of the last round.
  const wire::Echo& own() const { return own_; }
  double processor_share() const { return processor_share_; }  // Of the last few rounds.
  // Null unless that server has lately answered, which one of release 0.9.0 never does.
  const wire::Echo* of(Instant now, ServerId server) const;
  // Its host keeps denying it a processor, though it may look sound between the stalls.
  bool keeps_stalling(Instant now, ServerId server) const;

 private:
  struct Other {
    wire::TripGauge trips;
    wire::Echo echo;
    Instant heard = Instant::min();
  };

  void send_probes(Instant now);
  Duration present_sync(Instant now) const;
  wire::Waits read_syncs(Instant now) const;
  template <class WaitsOf>
  wire::Waits for_quorum(Instant now, WaitsOf waits_of) const;

  const consensus::Raft& raft_;
  Peers& peers_;
  const Options& options_;
  std::map<ServerId, Other> others_;
  wire::Gauge stalls_;
  wire::Gauge syncs_;
  wire::Gauge store_lags_;
  uint64_t last_write_ = 0;
  Instant syncing_since_ = kNever;
  std::array<Duration, 2> last_syncs_{};  // Oldest first.
  Instant polled_at_;
  Instant wakes_at_ = kNever;
  Instant due_;
  uint64_t rounds_ = 0;
  Duration computed_{};
  double processor_share_ = 0;
  wire::Echo own_;
};

}  // namespace larch::server
