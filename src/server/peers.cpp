#include "server/peers.h"

#include <utility>

#include "base/codec.h"

namespace larch::server {
namespace {

constexpr int kMaxDoublings = 3;

}  // namespace

void Peers::on_open(wire::ConnectionId connection) {
  for (auto& [id, peer] : peers_) {
    if (peer.dialled != connection) continue;
    peer.dialled_open = true;
    transport_.send(connection, wire::PeerHello{raft_.self()});
  }
}

void Peers::on_hello(wire::ConnectionId connection, ServerId from) {
  Peer& peer = peers_[from];
  if (peer.accepted && peer.accepted != connection) transport_.close(peer.accepted);
  peer.accepted = connection;
}

void Peers::on_close(Instant now, wire::ConnectionId connection) {
  for (auto& [id, peer] : peers_) {
    if (peer.accepted == connection) peer.accepted = {};
    if (peer.dialled != connection) continue;
    peer.dialled = {};
    peer.dialled_open = false;
    peer.next_dial = now + options_.redial;
  }
}

void Peers::heard_from(ServerId id) {
  const auto found = peers_.find(id);
  if (found == peers_.end()) return;
  found->second.unanswered_since = kNever;
  found->second.silences = 0;
}

void Peers::hang_up(Peer& peer) {
  if (peer.dialled) transport_.close(std::exchange(peer.dialled, {}));
  if (peer.accepted) transport_.close(std::exchange(peer.accepted, {}));
  peer.dialled_open = false;
  peer.unanswered_since = kNever;
}

void Peers::dial(Instant now, ServerId id, Peer& peer) {
  if (peer.dialled || now < peer.next_dial) return;
  peer.address = raft_.address_of(id);
  if (peer.address.empty()) {
    peer.next_dial = now + options_.redial;
  } else {
    peer.dialled = transport_.dial(peer.address);
  }
}

void Peers::send(Instant now, const consensus::Message& message) {
  Peer& peer = peers_[message.to];
  // After a partition, TCP's own retries can be many seconds apart. A new connection is quicker.
  if (peer.unanswered_since < now - options_.peer_silence * (1 << peer.silences)) {
    hang_up(peer);
    peer.silences = std::min(peer.silences + 1, kMaxDoublings);
  }
  dial(now, message.to, peer);

  if (!send(message.to, wire::RaftFrame{codec::encode(message)})) return;
  const bool expects_reply = std::holds_alternative<consensus::Append>(message.body) ||
                             std::holds_alternative<consensus::VoteRequest>(message.body);
  if (expects_reply) peer.unanswered_since = std::min(peer.unanswered_since, now);
}

bool Peers::send(ServerId to, const wire::Message& message) {
  const Peer& peer = peers_[to];
  const bool use_dialled = peer.dialled_open && (raft_.self() < to || !peer.accepted);
  const wire::ConnectionId connection = use_dialled ? peer.dialled : peer.accepted;
  if (connection) transport_.send(connection, message);
  return static_cast<bool>(connection);
}

Instant Peers::poll(Instant now) {
  Instant wake = kNever;
  for (const consensus::Member& member : raft_.membership().members) {
    if (member.id == raft_.self()) continue;
    Peer& peer = peers_[member.id];
    if (peer.dialled && peer.address != member.address && peer.address != raft_.address_of(member.id))
      hang_up(peer);
    dial(now, member.id, peer);
    if (!peer.dialled) wake = std::min(wake, peer.next_dial);
  }
  return wake;
}

}  // namespace larch::server
