#pragma once

#include <optional>
#include <random>
#include <vector>

#include "base/backoff.h"
#include "wire/transport.h"

namespace larch::agent {

// A way to the leader of one term.
struct Way {
  wire::ConnectionId connection;
  Term term;
  ServerId leader;
  ServerId through;  // The leader itself, or a follower that passes messages on.

  bool direct() const { return through == leader; }
};

// A warm connection to every server, and what each says about the leader.
class Servers {
 public:
  Servers(wire::Transport& transport, const std::vector<wire::ServerAddress>& configured, uint64_t seed);

  void on_directory(wire::ConnectionId connection, wire::Directory directory);
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason);
  // Closes the connection and dials again. The server is passed over until it has answered on the new one.
  void redial(Instant now, wire::ConnectionId connection, const std::string& reason);
  void redial_stalest(Instant now);
  Instant poll(Instant now);

  // The best way to the newest leader that any server names.
  std::optional<Way> best_way() const;
  // Among followers that are as good, that is then the next.
  void take_turn() { ++turn_; }
  // None, unless that server has answered on it.
  wire::ConnectionId connection_to(ServerId id) const;
  // Makes that server the best way in this term, until its connection is lost.
  void prefer(Term term, ServerId through) { preferred_ = {term, through}; }

 private:
  struct Link {
    wire::ServerAddress server;
    bool configured = false;
    wire::ConnectionId connection;
    std::optional<wire::Directory> directory;  // From this connection.
    Instant since;                             // When it was dialled.
    Instant dial_at;
    Backoff backoff{20ms, 1s};
    bool failure_logged = false;
  };

  Link* find(wire::ConnectionId connection);
  const wire::Directory* newest_directory() const;
  void follow_membership();

  wire::Transport& transport_;
  std::mt19937_64 random_;
  std::vector<Link> links_;
  size_t turn_;
  std::pair<Term, ServerId> preferred_;
};

}  // namespace larch::agent
