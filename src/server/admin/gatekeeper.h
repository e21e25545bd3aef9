#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "consensus/raft.h"
#include "rights/rights.h"
#include "server/host.h"
#include "server/leader/path.h"
#include "server/peers.h"
#include "state/notes.h"

namespace larch::server {

// Decides who, of those that the cluster's authority has signed for, may still be heard.
class Gatekeeper {
 public:
  Gatekeeper(const consensus::Raft& raft, wire::Transport& transport, Host& host, Peers& peers,
             std::shared_ptr<const state::Standing> standing)
      : raft_(raft), transport_(transport), host_(host), peers_(peers) {
    revoke(host.kept_revocations());
    peers.set_rights(in_force_);
    update(std::move(standing));
  }

  const state::Standing& standing() const { return *standing_; }
  // Returns the open connections and relayed channels whose certificates this revokes, or gives other rights.
  std::vector<Path> update(std::shared_ptr<const state::Standing> standing);
  // This server's store may be hours behind, and it may even lead meanwhile. So servers tell each other.
  void on_hello(const wire::PeerHello& hello);
  // Like update(), for what that server has told, once it is known to be a member.
  std::vector<Path> heed(ServerId id);
  // On a leader whose store has all of earlier terms: what others have heard was withdrawn, and its history
  // has lost. It must log those, and then proclaim them.
  std::vector<state::SetRights> take_lost_limits();
  std::vector<Path> proclaim_rights(const std::vector<state::SetRights>& logged);
  void poll(Instant now);
  // False once it has gone too long without a leader's word. It then serves only what a rescue needs.
  bool knows_operators_rights(Instant now) const { return now < rights_hold_until_; }
  bool knows_agents_rights(Instant now) const {
    return knows_operators_rights(now) && standing_->rights_changes >= in_force_.changes;
  }
  bool is_revoked(const std::string& certificate) const { return revoked_.contains(certificate); }

  // False if its certificate is revoked.
  bool on_open(wire::ConnectionId connection);
  void on_close(wire::ConnectionId connection);
  // The same for an agent behind a follower, which may not have heard of a revocation yet.
  bool on_channel_opened(Path path, const std::string& certificate, const std::string& rights);
  void on_channel_closed(Path path) { holders_.erase(path); }
  std::string certificate_of(wire::ConnectionId connection) const { return certificate_of(Path{connection}); }
  std::string certificate_of(Path path) const;
  const RightsPtr& rights_of(Path path) const;
  // Of each certificate that is in use here, or that has been given rights.
  state::RightsByName list_rights(const std::string& after, size_t most) const;
  ServerId server_of(wire::ConnectionId connection) const;  // None, unless the certificate is a server's.

  bool is_member(ServerId id) const;
  // The role that bounds what it may send. None unless it is a member.
  std::optional<consensus::Role> role_of(ServerId id) const;
  // Whether the frame is that server's own, though the third place carried it.
  bool is_sealed_by(ServerId id, const wire::RaftFrame& frame) const;
  // A server that has fallen behind must also hear members that it doesn't know of yet. They know its
  // password.
  bool hears_raft_from(Instant now, const consensus::Message& message);

  // Servers whose logs don't begin with the same data must never exchange entries. Zero, on a server with no
  // data yet, goes with any.
  uint64_t origin() const;
  void on_log_begun(uint64_t origin) { log_origin_ = origin; }  // An arbiter gets no store to learn it from.
  bool shares_origin(Instant now, ServerId id, uint64_t origin);
  std::string advice(Instant now) const;  // Empty if all is well.

 private:
  struct Holder {
    std::string certificate;
    ServerId server;
    RightsPtr rights;
    std::string issued_rights;
    std::string admitted_with;
  };

  void admit(Path path, Holder holder, const std::string& issued_rights);
  bool begins_epoch() const;
  std::vector<Path> adopt(wire::RightsInForce rights);
  const std::string* given_to(const std::string& certificate) const;  // Null if it has what it was made with.
  std::string rights_for(const Holder& holder) const;
  std::vector<Path> with_old_rights() const;
  std::vector<Path> revoke(const std::set<std::string>& certificates);

  const consensus::Raft& raft_;
  wire::Transport& transport_;
  Host& host_;
  Peers& peers_;
  std::shared_ptr<const state::Standing> standing_;
  std::set<std::string> revoked_;  // By the standing, or on a member's word.
  wire::RevokedServers revoked_servers_;
  wire::RightsInForce in_force_ = host_.kept_rights();
  wire::RightsInForce by_tiebreaker_;  // As an epoch begins.
  Instant rights_hold_until_ = Instant::min();
  std::map<ServerId, wire::PeerHello> unheeded_;
  std::map<ServerId, std::set<uint64_t>> passwords_shown_;
  std::map<Path, Holder> holders_;
  bool has_met_limits_ = false;
  uint64_t log_origin_ = 0;
  Instant next_complaint_;
  std::map<ServerId, Instant> foreign_until_;
};

}  // namespace larch::server
