#pragma once

#include <optional>
#include <random>
#include <vector>

#include "base/backoff.h"
#include "consensus/rank.h"
#include "wire/transport.h"

namespace larch::agent {

// A way to the leader of one term.
struct Way {
  wire::ConnectionId connection;
  Term term;
  ServerId leader;
  ServerId through;  // The leader itself, or a follower that passes messages on.
  Term promotion;

  consensus::Rank rank() const { return {promotion, term}; }
  bool direct() const { return through == leader; }
};

// A warm connection to every server, and what each says about the leader. An arbiter is a small machine, so
// it is dialled only as a last resort.
class Servers {
 public:
  Servers(wire::Transport& transport, const std::vector<wire::ServerAddress>& configured, uint64_t seed);

  void on_directory(wire::ConnectionId connection, wire::Directory directory);
  // It has ended or turned down an attachment.
  void on_detached(wire::ConnectionId connection);
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason);
  // Closes the connection and dials again. The server is passed over until it has answered on the new one.
  void redial(Instant now, wire::ConnectionId connection, const std::string& reason);
  void redial_stalest(Instant now);
  // Asks every server at once for a sign of life. Followers that owe one come last.
  void probe();
  void on_alive(wire::ConnectionId connection);
  // It leaves the connection `in_use` open. Haste is for while the agent is not attached: dials that nothing
  // answers overlap, and if it lasts, arbiters are dialled.
  Instant poll(Instant now, wire::ConnectionId in_use, bool in_haste);

  // The best way to the newest leader that any server names.
  std::optional<Way> best_way() const;
  // Among followers that are as good, that is then the next.
  void take_turn() { ++turn_; }
  // None, unless that very start of a server has answered on it.
  wire::ConnectionId connection_to(uint64_t start) const;
  wire::ConnectionId connection_to(ServerId server) const;
  std::string_view machine_of(ServerId server) const;  // Empty if it has not said.
  bool is_open(wire::ConnectionId connection) const;
  const std::vector<wire::ServerAddress>& members() const { return members_; }  // Those with data.
  // The members with data: near ones first, and among those the leader last.
  std::vector<ServerId> for_readers() const;
  // Makes that server the best way in this term, until its connection is lost.
  void prefer(Term term, ServerId through) { preferred_ = {term, through}; }

 private:
  struct Link {
    wire::ServerAddress server;
    bool configured = false;
    wire::ConnectionId connection;
    std::optional<wire::Directory> directory;  // From this connection.
    Instant since;                             // When it was dialled.
    // Dials that began after `connection`, while nothing had answered any. The first to be answered is kept.
    std::vector<wire::ConnectionId> spares;
    Instant dial_at;  // The next, or the next spare.
    Backoff backoff{20ms, 1s};
    bool failure_logged = false;
    bool refused = false;  // An attachment, since its last directory.
    bool probed = false;   // And it has yet to answer.
    // A configured address may be the only way from here to a member that the cluster knows by another. This
    // is that other, as it was when the member first answered here.
    std::string stands_for;
    Instant astray_since = kNever;  // It hasn't led to its server, following the newest leader, since then.
  };

  Link* find(wire::ConnectionId connection);
  void dial(Instant now, Link& link);
  void keep_answered_dial(Link& link);
  const wire::Directory* newest_directory() const;
  std::vector<wire::ServerAddress> named(std::vector<wire::ServerAddress> wire::Directory::*list) const;
  bool is_in_step(const Link& link) const;
  static bool stands_in(Instant now, const Link& link, const wire::ServerAddress& member);
  Instant review(Instant now, wire::ConnectionId in_use);
  void follow_membership(Instant now, wire::ConnectionId in_use);

  wire::Transport& transport_;
  std::mt19937_64 random_;
  std::vector<Link> links_;
  std::vector<wire::ServerAddress> members_;  // As last named, so that they are known when no server answers.
  std::vector<wire::ServerAddress> arbiters_;  // Likewise.
  Instant stranded_from_ = kNever;
  bool is_stranded_ = false;  // It has been without an attachment for longer than an election takes.
  size_t turn_;
  Instant review_at_ = kNever;
  Instant next_look_up_;
  std::pair<Term, ServerId> preferred_;
};

}  // namespace larch::agent
