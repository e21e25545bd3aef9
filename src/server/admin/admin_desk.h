#pragma once

#include <functional>
#include <vector>

#include "server/admin/health.h"

namespace larch::server {

// Answers the admin verbs that concern Raft or go through the log, and hands the rest to the host.
class AdminDesk {
 public:
  AdminDesk(consensus::Raft& raft, wire::Transport& transport, Host& host, const SessionRoll& sessions,
            std::function<Health(Instant)> health)
      : raft_(raft), transport_(transport), host_(host), sessions_(sessions), health_(std::move(health)) {}

  static bool permits(wire::Role role, const std::string& verb);
  // `leader` is null unless this server leads.
  void on_call(Instant now, wire::ConnectionId connection, wire::AdminCall&& call, Leader* leader);
  void poll(const Leader* leader);

 private:
  struct Awaited {
    wire::ConnectionId connection;
    uint64_t tag = 0;
    Term term;
    InputNumber input;
  };

  // Returns the reply's body, or nothing if the reply comes later. Throws Error.
  std::optional<std::string> serve(Instant now, wire::ConnectionId connection, wire::AdminCall& call,
                                   Leader* leader);
  void transfer(Instant now, ServerId target, Leader& leader);

  consensus::Raft& raft_;
  wire::Transport& transport_;
  Host& host_;
  const SessionRoll& sessions_;
  std::function<Health(Instant)> health_;
  std::vector<Awaited> awaited_;
};

}  // namespace larch::server
