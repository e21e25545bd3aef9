#include "agent/uplink.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace larch::agent {
namespace {

// Alone, a heartbeat costs three packets with the acknowledgement of its reply. So it leaves early if it can
// share a packet with a client's message, and else as late as the lease allows.
constexpr Duration kSharedHeartbeatPeriod = 150ms;
constexpr Duration kHeartbeatPeriod = 400ms;
constexpr Duration kLeaseMargin = 100ms;
constexpr int kRoundTripsOfMargin = 2;
constexpr Duration kShortestHeartbeatPeriod = 20ms;  // While leases are short or refused.
// With the wait for a heartbeat, about a second: when the followers notice a silent leader too.
constexpr Duration kSilence = 800ms;
// The word of a new leader can be lost with a connection that broke silently.
constexpr Duration kLeaderlessPatience = 3s;

}  // namespace

Uplink::Uplink(wire::Transport& transport, Listener& listener, Counters& counters,
               const std::vector<wire::ServerAddress>& servers, uint64_t seed)
    : transport_(transport),
      listener_(listener),
      counters_(counters),
      random_(seed),
      servers_(transport, servers, random_()) {}

void Uplink::on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) {
  if (auto* directory = std::get_if<wire::Directory>(&message)) {
    servers_.on_directory(connection, std::move(*directory));
    const std::optional<Way> best = servers_.best_way();
    if (way_ && best && (best->term > way_->term || (best->direct() && !way_->direct()))) leave(now);
    attach_at_ = now;
    attach_backoff_.reset();
    return;
  }
  if (const auto* goodbye = std::get_if<wire::Goodbye>(&message)) {
    log::warning("a server is closing the connection: {}", goodbye->reason);
    return;
  }
  // A keeper's comes from outside the attachment, and says nothing of the leader's health.
  if (std::holds_alternative<wire::Receipt>(message))
    return listener_.on_server_message(now, std::move(message));
  if (!way_ || connection != way_->connection) return;

  heard_at_ = now;
  if (const auto* attached = std::get_if<wire::Attached>(&message)) {
    if (attached->epoch == epoch_ && !attached_) on_attached(now);
  } else if (const auto* detached = std::get_if<wire::Detached>(&message)) {
    if (detached->epoch != epoch_) return;
    servers_.prefer({}, {});
    leave(now);
  } else if (!attached_) {
    return;  // The tail of an earlier attachment.
  } else if (const auto* reply = std::get_if<wire::HeartbeatReply>(&message)) {
    on_heartbeat_reply(now, *reply);
  } else if (const auto* reroute = std::get_if<wire::Reroute>(&message)) {
    on_reroute(now, reroute->through);
  } else {
    listener_.on_server_message(now, std::move(message));
  }
}

void Uplink::on_close(Instant now, wire::ConnectionId connection, const std::string& reason) {
  servers_.on_close(now, connection, reason);
  if (way_ && connection == way_->connection) {
    leave(now);
    attach_at_ = now;
  }
}

Instant Uplink::poll(Instant now) {
  if (now >= silence_deadline()) {
    const wire::ConnectionId silent = way_->connection;
    ++counters_.silences;
    leave(now);
    servers_.redial(now, silent, "the leader is silent on it");
    attach_at_ = now;
  }
  if (!way_ && now >= attach_at_) attach(now);
  const bool may_beat = attached_ && asked_at_ == kNever;
  const bool shares = std::exchange(forwarded_, false) && now >= beat_at_ + kSharedHeartbeatPeriod;
  if (may_beat && (shares || now >= heartbeat_at_ || (!lease_asked_ && listener_.wants_lease())))
    send_heartbeat(now);

  const Instant next = !way_ ? attach_at_ : asked_at_ == kNever ? heartbeat_at_ : silence_deadline();
  return std::min(next, servers_.poll(now));
}

void Uplink::leave(Instant now) {
  if (!way_) return;
  if (std::exchange(attached_, false)) listener_.on_detached();
  send(wire::Detached{epoch_});
  way_.reset();
  asked_at_ = kNever;
  attach_at_ = now + attach_backoff_.next(random_);
  counters_.attached = counters_.relayed = 0;
}

void Uplink::attach(Instant now) {
  way_ = servers_.best_way();
  if (way_) {
    send(wire::Attach{++epoch_});
    asked_at_ = now;
    lost_since_ = kNever;
    return;
  }
  lost_since_ = std::min(lost_since_, now);
  if (now >= lost_since_ + kLeaderlessPatience) {
    servers_.redial_stalest(now);
    lost_since_ = now;
  }
  attach_at_ = lost_since_ + kLeaderlessPatience;
}

void Uplink::on_attached(Instant now) {
  log::info("attached to leader {} of term {}{}", way_->leader.value, way_->term.value,
            way_->direct() ? "" : fmt::format(", through server {}", way_->through.value));
  attached_ = true;
  asked_at_ = kNever;
  heartbeat_at_ = now;
  attach_backoff_.reset();
  ++counters_.attachments;
  counters_.attached = 1;
  counters_.relayed = way_->direct() ? 0 : 1;
  listener_.on_attached(now);
}

void Uplink::on_reroute(Instant now, ServerId through) {
  servers_.prefer(way_->term, through);
  const std::optional<Way> best = servers_.best_way();
  if (!best || best->through != through || way_->through == through) return;
  leave(now);
  attach_at_ = now;
}

void Uplink::send_heartbeat(Instant now) {
  lease_asked_ = listener_.wants_lease();
  const uint64_t hits = counters_.reads_cached + counters_.reads_on_copies;
  send(wire::Heartbeat{++heartbeat_tag_, lease_asked_, hits - std::exchange(hits_reported_, hits)});
  asked_at_ = beat_at_ = now;
  heartbeat_at_ = now + jittered(kHeartbeatPeriod);
}

void Uplink::on_heartbeat_reply(Instant now, const wire::HeartbeatReply& reply) {
  if (reply.tag != heartbeat_tag_ || asked_at_ == kNever) return;
  const Instant sent = std::exchange(asked_at_, kNever);
  if (!lease_asked_) return;
  if (reply.lease > Duration::zero()) listener_.on_lease(sent + reply.lease);
  const Duration margin = kLeaseMargin + kRoundTripsOfMargin * (now - sent);
  const Duration period = std::max(reply.lease * 2 / 5, reply.lease - margin);
  heartbeat_at_ = sent + jittered(std::clamp(period, kShortestHeartbeatPeriod, kHeartbeatPeriod));
}

// A failover attaches all agents at once, and their heartbeats would stay in step.
Duration Uplink::jittered(Duration period) {
  return period - Duration(random_() % static_cast<uint64_t>(period.count() / 8));
}

Instant Uplink::silence_deadline() const {
  return asked_at_ == kNever ? kNever : std::max(asked_at_, heard_at_) + kSilence;
}

}  // namespace larch::agent
