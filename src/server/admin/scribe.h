#pragma once

#include <map>
#include <string>
#include <vector>

#include "server/admin/gatekeeper.h"
#include "server/host.h"
#include "server/wall_clocks.h"

namespace larch::server {

class LeaderTerm;

// Gets operators' actions into the log. The server that is asked does so, not the tool, and it keeps trying
// until they have applied, since it may be a follower or there may be no leader. The host keeps them
// meanwhile.
class Scribe {
 public:
  Scribe(const consensus::Raft& raft, Peers& peers, Host& host, const Gatekeeper& gatekeeper,
         WallClocks& clocks)
      : raft_(raft),
        peers_(peers),
        host_(host),
        gatekeeper_(gatekeeper),
        clocks_(clocks),
        unlogged_(host.kept_acts()) {}

  // A tool repeats its call until it is done, so a repeat on the same connection is not another action.
  void record(Instant now, wire::ConnectionId connection, const std::string& what, LeaderTerm* leader);
  bool is_news(wire::ConnectionId connection, const std::string& what);  // By that rule.
  // For what may come at any rate. Within a minute, repeats and all beyond a limit are only counted.
  void record(Instant now, Path path, state::Act::Kind kind, const std::string& what, LeaderTerm* leader);
  void on_close(wire::ConnectionId connection) { last_asked_.erase(connection); }
  Instant poll(Instant now, LeaderTerm* leader);

 private:
  struct Minute {
    std::set<std::string> recorded;
    uint64_t more = 0;
  };

  void add(Instant now, state::Act act, LeaderTerm* leader);
  void end_minute(Instant now, LeaderTerm* leader);
  void send(Instant now, const state::Act& act, LeaderTerm* leader);

  const consensus::Raft& raft_;
  Peers& peers_;
  Host& host_;
  const Gatekeeper& gatekeeper_;
  WallClocks& clocks_;
  std::map<wire::ConnectionId, std::string> last_asked_;
  std::vector<state::Act> unlogged_;
  Instant next_try_;
  std::map<std::pair<std::string, state::Act::Kind>, Minute> minutes_;  // By certificate.
  std::map<state::Act::Kind, size_t> lines_in_minute_;
  Instant minute_ends_ = kNever;
};

}  // namespace larch::server
