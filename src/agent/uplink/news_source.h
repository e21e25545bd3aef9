#pragma once

#include <map>

#include "agent/uplink/servers.h"

namespace larch::agent {

// Chooses a server for the subscription, other than the one that the agent is attached through: one on this
// machine, or else the one that its last server advised.
class NewsSource {
 public:
  NewsSource(const Servers& servers, std::string machine) : servers_(servers), machine_(std::move(machine)) {}

  wire::ConnectionId choose(Instant now, const Way& way);  // That way's, if there is no better.
  void on_advice(ServerId server) { advised_ = server; }
  // It has refused, or fallen silent. Each time it is passed over for longer.
  void shun(Instant now, wire::ConnectionId connection);

 private:
  struct Shunned {
    Instant until;
    Duration span{};
  };

  const Servers& servers_;
  const std::string machine_;
  ServerId advised_;
  std::map<ServerId, Shunned> shunned_;
};

}  // namespace larch::agent
