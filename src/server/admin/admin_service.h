#pragma once

#include <functional>
#include <vector>

#include "server/admin/health.h"

namespace larch::server {

// Answers the admin verbs that concern Raft or go through the log, and hands the rest to the host.
class AdminService {
 public:
  AdminService(consensus::Raft& raft, wire::Transport& transport, Host& host, const AppliedSessions& sessions,
               std::function<Health(Instant)> health)
      : raft_(raft), transport_(transport), host_(host), sessions_(sessions), health_(std::move(health)) {}

  static bool permits(wire::Role role, const std::string& verb);
  // `leader` is null unless this server leads.
  void on_call(Instant now, wire::ConnectionId connection, wire::AdminCall&& call, LeaderTerm* leader);
  void poll(const LeaderTerm* leader);

 private:
  struct Awaited {
    wire::ConnectionId connection;
    uint64_t tag = 0;
    Term term;
    InputNumber input;
  };

  // Returns the reply's body, or nothing if the reply comes later. Throws Error.
  std::optional<std::string> serve(Instant now, wire::ConnectionId connection, wire::AdminCall& call,
                                   LeaderTerm* leader);
  void transfer(Instant now, ServerId target, LeaderTerm& leader);

  consensus::Raft& raft_;
  wire::Transport& transport_;
  Host& host_;
  const AppliedSessions& sessions_;
  std::function<Health(Instant)> health_;
  std::vector<Awaited> awaited_;
};

}  // namespace larch::server
