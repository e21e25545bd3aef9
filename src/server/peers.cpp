#include "server/peers.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/codec.h"
#include "base/log.h"

namespace larch::server {
namespace {

constexpr int kMaxDoublings = 3;
constexpr Duration kCallerPatience = 3s;
constexpr Duration kLookUpPeriod = 1s;
constexpr Duration kSilenceBeforeDetour = 1s;

}  // namespace

ServerId server_named(std::string_view certificate) {
  constexpr std::string_view kPrefix = "server-";
  ServerId id;
  if (!certificate.starts_with(kPrefix)) return id;
  const auto parsed = std::from_chars(certificate.begin() + kPrefix.size(), certificate.end(), id.value);
  return parsed.ptr == certificate.end() ? id : ServerId{};
}

// Fields are named, since a tiebreaker of the release before drops those that it doesn't know.
std::string sealed_part_of(const wire::RaftFrame& frame) {
  return fmt::format("detour {} {} {} {} {} {} {} {}", frame.origin, frame.clock.has_value(), frame.format,
                     frame.newest_format, frame.folder_format, frame.is_in_a_swap, frame.holders,
                     frame.message);
}

std::optional<std::string> Peers::on_open(wire::ConnectionId connection) {
  for (auto& [id, peer] : peers_) {
    if (peer.dialled != connection) continue;
    if (const std::string& name = transport_.peer(connection)->name; server_named(name) != id)
      return fmt::format("{} answers at {}, which is the address of server {}", name, peer.address, id.value);
    peer.dialled_open = true;
    peer.own_call = ++last_call_;
    greet_everywhere(peer);
  }
  return std::nullopt;
}

void Peers::set_revoked(const std::set<std::string>& certificates) {
  revoked_.assign(certificates.begin(), certificates.end());
  for (const auto& [id, peer] : peers_) greet_everywhere(peer);
}

void Peers::set_rights(const wire::RightsInForce& rights) {
  rights_ = rights;
  for (const auto& [id, peer] : peers_) greet_everywhere(peer);
}

void Peers::greet_everywhere(const Peer& peer) {
  if (peer.dialled_open) greet(peer, peer.dialled);
  greet(peer, peer.accepted);
  greet(peer, peer.caller.connection);
}

void Peers::tell_passwords(ServerId id, Peer& peer) {
  static const std::vector<uint64_t> kNone;
  const consensus::Membership& membership = raft_.membership();
  const std::vector<uint64_t>& told = membership.find_any(id) != nullptr ? membership.passwords.all : kNone;
  if (peer.passwords == told) return;
  peer.passwords = told;
  if (!told.empty()) greet_everywhere(peer);
}

void Peers::tell_if_dismissed(ServerId id, Peer& peer) {
  const std::optional<consensus::Dismissal> dismissal = raft_.dismissal_of(id);
  if (dismissal.has_value() != peer.dismissal.empty()) return;
  peer.dismissal = dismissal ? codec::encode(*dismissal) : "";
  if (dismissal) greet_everywhere(peer);
}

void Peers::greet(const Peer& peer, wire::ConnectionId connection) {
  std::vector<ServerId> stopped;
  for (const auto& [id, other] : peers_) {
    if (other.was_stopped) stopped.push_back(id);
  }
  if (connection)
    transport_.send(connection,
                    wire::PeerHello{raft_.self(), peer.own_call, revoked_, peer.passwords, rights_, leader_,
                                    peer.dismissal, is_stopping_, std::move(stopped)});
}

void Peers::on_hello(Instant now, wire::ConnectionId connection, const wire::PeerHello& hello) {
  if (hello.from == raft_.self()) return;
  Peer& peer = peers_[hello.from];
  peer.leader = hello.leader;
  peer.was_stopped = hello.is_stopping;
  for (auto& [id, other] : peers_) {
    if (!other.own_call && raft_.membership().is_voter(hello.from) &&
        std::ranges::count(hello.stopped, id) > 0)
      other.was_stopped = true;  // This start has never reached it.
  }
  if (connection == peer.dialled) {
    if (std::exchange(peer.their_call, hello.call) != hello.call && peer.accepted)
      transport_.close(std::exchange(peer.accepted, {}));
  } else if (std::ranges::none_of(peers_,
                                  [&](const auto& other) { return other.second.dialled == connection; })) {
    on_call(now, connection, peer, hello.call);
  }
  if (!peer.caller.connection || peer.caller.call != peer.their_call) return;
  if (peer.accepted) transport_.close(peer.accepted);
  peer.accepted = std::exchange(peer.caller, {}).connection;
  peer.look_up_at = kNever;
}

void Peers::on_call(Instant now, wire::ConnectionId connection, Peer& peer, uint64_t call) {
  greet(peer, connection);
  if (connection == peer.accepted || connection == peer.caller.connection) return;
  if (peer.caller.connection) transport_.close(peer.caller.connection);
  peer.caller = {connection, call, now + kCallerPatience};
  peer.next_dial = now;
  peer.look_up_at = std::min(peer.look_up_at, now + kLookUpPeriod);
  // If the peer has lost power since we dialled, this is how we find out.
  if (peer.dialled_open && call != peer.their_call) greet(peer, peer.dialled);
}

bool Peers::leads_to(wire::ConnectionId connection, ServerId id) const {
  const auto found = peers_.find(id);
  return found != peers_.end() && found->second.address == raft_.address_of(id) &&
         (connection == found->second.dialled || connection == found->second.accepted);
}

bool Peers::is_followed_by_a_member(ServerId id) const {
  return std::ranges::any_of(peers_, [&](const auto& peer) {
    return peer.second.leader == id && peer.first != id && raft_.membership().find(peer.first) != nullptr;
  });
}

void Peers::announce_stop() {
  is_stopping_ = true;
  for (const auto& [id, peer] : peers_) greet_everywhere(peer);
}

void Peers::on_close(Instant now, wire::ConnectionId connection, const std::string& reason) {
  for (auto& [id, peer] : peers_) {
    // Its process has most likely died.
    if (connection == peer.accepted ? !peer.dialled_open
                                    : connection == peer.dialled && peer.dialled_open && !peer.accepted)
      raft_.on_hung_up(id);
    if (peer.accepted == connection) peer.accepted = {};
    if (peer.caller.connection == connection) peer.caller = {};
    if (peer.dialled != connection) continue;
    if (peer.was_stopped && reason == std::generic_category().message(ECONNREFUSED))
      raft_.note_resting(now, id);
    peer.dialled = {};
    peer.dialled_open = false;
    peer.next_dial = now + options_.redial;
  }
}

void Peers::heard_from(Instant now, ServerId id, const wire::RaftFrame& frame) {
  const auto found = peers_.find(id);
  if (found == peers_.end()) return;
  if (frame.is_in_a_swap) found->second.asked_for_detour = now;
  if (frame.is_detour) return;
  found->second.heard_directly = now;
  found->second.unanswered_since = kNever;
  found->second.silences = 0;
}

std::vector<wire::ServerAddress> Peers::unreached() const {
  std::vector<wire::ServerAddress> found;
  for (const auto& [id, peer] : peers_) {
    if (!peer.dialled_open && !peer.address.empty()) found.push_back({id, peer.address});
  }
  return found;
}

void Peers::hang_up(Peer& peer) {
  if (peer.dialled) transport_.close(std::exchange(peer.dialled, {}));
  if (peer.accepted) transport_.close(std::exchange(peer.accepted, {}));
  peer.dialled_open = false;
  peer.unanswered_since = kNever;
  peer.their_call = 0;
}

// A leader and its follower notice soon enough if they have the wrong process, so a copy that keeps calling
// can't disturb them.
void Peers::look_up_again(Instant now, ServerId id, Peer& peer) {
  if (now < peer.look_up_at) return;
  peer.look_up_at = peer.caller.connection ? now + kLookUpPeriod : kNever;
  if (!peer.caller.connection || !peer.dialled_open || raft_.is_leader() || raft_.leader() == id) return;
  transport_.close(std::exchange(peer.dialled, {}));
  peer.dialled_open = false;
}

void Peers::doubt(Instant now, ServerId id) {
  Peer& peer = peers_[id];
  if (now < next_doubt_ || !peer.dialled_open) return;
  next_doubt_ = now + kCallerPatience;
  transport_.close(std::exchange(peer.dialled, {}));
  peer.dialled_open = false;
}

void Peers::dial(Instant now, ServerId id, Peer& peer) {
  if (const std::string& address = raft_.address_of(id); peer.address != address) {
    hang_up(peer);
    peer.address = address;
    peer.next_dial = now;
    // An empty server learns its callers' addresses only from the store that it copies.
    if (peer.caller.warn_at != kNever) peer.caller.warn_at = now + kCallerPatience;
  }
  if (!peer.dialled && now >= peer.next_dial && !peer.address.empty())
    peer.dialled = transport_.dial(peer.address);
}

void Peers::send(Instant now, const consensus::Message& message, uint64_t origin,
                 std::optional<wire::ClockReading> clock) {
  Peer& peer = peers_[message.to];
  // After a partition, TCP's own retries can be many seconds apart. A new connection is quicker.
  if (peer.unanswered_since < now - options_.peer_silence * (1 << peer.silences)) {
    hang_up(peer);
    peer.silences = std::min(peer.silences + 1, kMaxDoublings);
  }
  dial(now, message.to, peer);
  tell_passwords(message.to, peer);

  const bool appends = std::holds_alternative<consensus::Append>(message.body);
  const wire::Message frame = wire::RaftFrame{.message = codec::encode(message),
                                              .in_log_order = appends,
                                              .origin = origin,
                                              .clock = clock,
                                              .format = raft_.membership().format,
                                              .newest_format = options_.newest_format,
                                              .folder_format = folder_format_,
                                              .holders = holders_version_};
  if (peer.heard_directly < now - kSilenceBeforeDetour)
    send_by_detour(now, message.to, std::get<wire::RaftFrame>(frame));
  if (!send(message.to, frame)) return;
  const bool expects_reply = appends || std::holds_alternative<consensus::VoteRequest>(message.body);
  if (expects_reply) peer.unanswered_since = std::min(peer.unanswered_since, now);
}

// For a moment of a swap of roles, a quorum needs both sites. If their link breaks just then, only a third
// place can get them out.
void Peers::send_by_detour(Instant now, ServerId to, const wire::RaftFrame& direct) {
  const consensus::Membership& membership = raft_.membership();
  const ServerId tiebreaker = membership.grantors.value.tiebreaker;
  if (!tiebreaker || tiebreaker == to || tiebreaker == raft_.self()) return;
  const bool is_in_a_swap = membership.is_in_a_swap();
  if (!is_in_a_swap && peers_[to].asked_for_detour < now - kSilenceBeforeDetour) return;
  wire::RaftFrame frame = direct;
  frame.clock.reset();
  frame.is_detour = true;
  frame.is_in_a_swap = is_in_a_swap;
  frame.seal = seal_(sealed_part_of(frame));
  send(tiebreaker, frame);
}

bool Peers::send(ServerId to, const wire::Message& message) {
  const Peer& peer = peers_[to];
  const bool use_dialled = peer.dialled_open && (raft_.self() < to || !peer.accepted);
  const wire::ConnectionId connection = use_dialled ? peer.dialled : peer.accepted;
  if (!connection) return false;
  const auto* frame = std::get_if<wire::RaftFrame>(&message);
  frame != nullptr && frame->in_log_order ? transport_.send_in_batch(connection, message)
                                          : transport_.send(connection, message);
  return true;
}

Instant Peers::poll(Instant now) {
  const consensus::Membership& membership = raft_.membership();
  for (const consensus::Member& member : membership.members) {
    if (member.id != raft_.self()) peers_.try_emplace(member.id);
  }
  if (raft_.leader() && std::exchange(leader_, raft_.leader()) != raft_.leader()) {
    for (const auto& [id, peer] : peers_) greet_everywhere(peer);
  }
  Instant wake = kNever;
  for (auto& [id, peer] : peers_) {
    tell_if_dismissed(id, peer);
    if (membership.find(id) == nullptr && !peer.caller.connection) continue;
    look_up_again(now, id, peer);
    dial(now, id, peer);
    if (peer.address.empty()) continue;
    if (now >= peer.caller.warn_at) {
      log::warning(
          "a process calls itself server {}, but does not answer at {}, so it counts for nothing. "
          "Stop it if it is a copy; else check that address, and the firewall",
          id.value, peer.address);
      peer.caller.warn_at = kNever;
    }
    wake = std::min({wake, peer.caller.warn_at, peer.look_up_at, peer.dialled ? kNever : peer.next_dial});
  }
  return wake;
}

}  // namespace larch::server
