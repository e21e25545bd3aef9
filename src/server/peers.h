#pragma once

#include <map>
#include <set>

#include "consensus/raft.h"
#include "server/options.h"
#include "wire/flow/outbox.h"

namespace larch::server {

// The connections that carry Raft's messages. Each server dials every other. Both prefer the connection that
// the lower id dialled, so that replies carry TCP's acknowledgements.
//
// What the seal of a detour covers.
std::string sealed_part_of(const wire::RaftFrame& frame);

// Only the process at a member's own address counts as that member, since a copy of it has the same id and
// certificate. So a connection that we accept is used only once the process that we dialled calls it its own.
class Peers {
 public:
  using Sealer = std::function<std::string(std::string_view)>;
  Peers(wire::Outbox& transport, consensus::Raft& raft, const Options& options, Sealer seal)
      : transport_(transport), raft_(raft), options_(options), seal_(std::move(seal)) {}

  // If we dialled it and another server has answered, says so. It must then be closed.
  std::optional<std::string> on_open(wire::ConnectionId connection);
  void on_hello(Instant now, wire::ConnectionId connection, const wire::PeerHello& hello);
  // Whether the connection is known to lead to the process at that server's address.
  bool leads_to(wire::ConnectionId connection, ServerId id) const;
  void on_close(Instant now, wire::ConnectionId connection, const std::string& reason);
  void announce_stop();
  void heard_from(Instant now, ServerId id, const wire::RaftFrame& frame);
  // Dials it again, if not too often, in case its name now leads to another process.
  void doubt(Instant now, ServerId id);
  std::vector<wire::ServerAddress> unreached() const;  // Those to which no dialled connection is open.
  // Every hello names these, so a peer has them before any vote or entry of ours.
  void set_revoked(const std::set<std::string>& certificates);
  void set_rights(const wire::RightsInForce& rights);
  void set_folder_format(uint32_t format) { folder_format_ = format; }        // Every frame says it.
  void set_holders_version(uint64_t version) { holders_version_ = version; }  // And this.
  // Dropped if there is no connection yet.
  void send(Instant now, const consensus::Message& message, uint64_t origin,
            std::optional<wire::ClockReading> clock);
  bool send(ServerId to, const wire::Message& message);
  Instant poll(Instant now);
  // This server's log may not know the leader or its role, nor after a promotion any password that it has.
  bool is_followed_by_a_member(ServerId id) const;

 private:
  // An accepted connection that is not yet known to be the peer's.
  struct Caller {
    wire::ConnectionId connection;
    uint64_t call = 0;
    Instant warn_at = kNever;
  };

  struct Peer {
    std::string address;
    ServerId leader;                  // By its last hello.
    std::vector<uint64_t> passwords;  // That it is told.
    std::string dismissal;            // Likewise.
    wire::ConnectionId dialled;
    bool dialled_open = false;
    bool was_stopped = false;  // By its last word.
    uint64_t own_call = 0;
    uint64_t their_call = 0;  // As the process at `address` has told us.
    wire::ConnectionId accepted;
    Caller caller;
    Instant next_dial;
    Instant look_up_at = kNever;  // While a caller is unproven, its name may have moved since we dialled.
    Instant unanswered_since = kNever;
    Instant heard_directly = Instant::min();
    Instant asked_for_detour = Instant::min();
    int silences =
        0;  // In a row. Each doubles the patience, so that a slow link still gets its bytes through.
  };

  void dial(Instant now, ServerId id, Peer& peer);
  void send_by_detour(Instant now, ServerId to, const wire::RaftFrame& direct);
  void hang_up(Peer& peer);
  void look_up_again(Instant now, ServerId id, Peer& peer);
  void greet(const Peer& peer, wire::ConnectionId connection);
  void greet_everywhere(const Peer& peer);
  void tell_if_dismissed(ServerId id, Peer& peer);
  void tell_passwords(ServerId id, Peer& peer);
  void on_call(Instant now, wire::ConnectionId connection, Peer& peer, uint64_t call);

  wire::Outbox& transport_;
  consensus::Raft& raft_;
  const Options& options_;
  const Sealer seal_;
  std::map<ServerId, Peer> peers_;
  std::vector<std::string> revoked_;
  wire::RightsInForce rights_;
  ServerId leader_;  // As told in the hellos.
  bool is_stopping_ = false;
  uint32_t folder_format_ = 0;
  uint64_t holders_version_ = 0;
  uint64_t last_call_ = raft_.nonce().value;
  Instant next_doubt_;
};

// The id in a certificate's name, or none.
ServerId server_named(std::string_view certificate);

}  // namespace larch::server
