#pragma once

#include <functional>
#include <vector>

#include "server/admin/archive_watch.h"
#include "server/admin/health.h"
#include "server/admin/scribe.h"
#include "server/admin/site_watch.h"
#include "server/upgrades/upgrades.h"
#include "usage/board.h"

namespace larch::server {

// Answers the admin verbs that concern Raft or go through the log, and hands the rest to the host.
class AdminService {
 public:
  AdminService(consensus::Raft& raft, wire::Transport& transport, Host& host, const AppliedSessions& sessions,
               const Gatekeeper& gatekeeper, Scribe& scribe, SiteWatch& sites, Upgrades& upgrades,
               std::function<Health(Instant)> health)
      : raft_(raft),
        transport_(transport),
        host_(host),
        sessions_(sessions),
        gatekeeper_(gatekeeper),
        scribe_(scribe),
        sites_(sites),
        upgrades_(upgrades),
        health_(std::move(health)) {}

  // `leader` is null unless this server leads.
  void on_call(Instant now, wire::ConnectionId connection, wire::AdminCall&& call, LeaderTerm* leader);
  Instant poll(Instant now, LeaderTerm* leader);
  usage::Board& board() { return board_; }
  const usage::Board& board() const { return board_; }

 private:
  struct Awaited {
    wire::ConnectionId connection;
    wire::CallId tag;
    Term term;
    InputNumber input;
    bool expels = false;  // It may take rights from agents.
    Instant leases_end = kNever;
  };

  static Instant await_expelled(Instant now, Awaited& awaited, LeaderTerm& leader);
  // Returns the reply's body, or nothing if the reply comes later. Throws Error.
  std::optional<std::string> serve(Instant now, wire::ConnectionId connection, wire::AdminCall& call,
                                   LeaderTerm* leader);
  void serve_without_leader(Instant now, wire::ConnectionId connection, const wire::AdminCall& call,
                            LeaderTerm* leader);
  std::optional<std::string> serve_as_leader(Instant now, wire::ConnectionId connection,
                                             const wire::AdminCall& call, LeaderTerm& leader);
  void pass_to_host(Instant now, wire::ConnectionId connection, wire::AdminCall& call, LeaderTerm* leader);
  // What a verb that goes through the log puts there.
  state::Input input_for(Instant now, wire::ConnectionId connection, const wire::AdminCall& call);
  void transfer(Instant now, ServerId target, LeaderTerm& leader);

  consensus::Raft& raft_;
  wire::Transport& transport_;
  Host& host_;
  const AppliedSessions& sessions_;
  const Gatekeeper& gatekeeper_;
  Scribe& scribe_;
  SiteWatch& sites_;
  Upgrades& upgrades_;
  std::function<Health(Instant)> health_;
  std::vector<Awaited> awaited_;
  ArchiveWatch archives_;
  usage::Board board_;
};

}  // namespace larch::server
