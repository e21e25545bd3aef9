#pragma once

#include <map>
#include <optional>

#include "agent/uplink/servers.h"
#include "wire/flow/gauge.h"

namespace larch::agent {

// Times every server alike, for the leader's LeadWatch. However many agents there are, about a dozen do this,
// by lot. The rest only ask now and then how many there are. An idle one does neither.
class Juror {
 public:
  Juror(wire::Transport& transport, const Servers& servers, uint64_t lot)
      : transport_(transport), servers_(servers), lot_(lot) {}

  void on_echo(Instant now, wire::ConnectionId connection, const wire::Echo& echo);
  // A client has called, so the timings matter.
  void on_call() { has_call_ = true; }
  // Sends the probes if they are due, and says whether there are new timings.
  bool poll(Instant now);
  Instant next_poll() const;
  // None, unless the lot is on this agent.
  std::optional<wire::Timings> timings(Instant now) const;

 private:
  bool is_drawn() const;

  wire::Transport& transport_;
  const Servers& servers_;
  const uint64_t lot_;
  std::map<ServerId, wire::TripGauge> gauges_;
  uint32_t agents_ = 0;  // Zero until a server has said, as one of release 0.9.0 never does.
  uint32_t agents_in_round_ = 0;
  bool has_call_ = false;  // In this turn.
  Instant busy_until_;
  Instant probed_at_ = Instant::min();
};

}  // namespace larch::agent
