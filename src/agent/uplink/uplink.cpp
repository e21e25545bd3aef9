#include "agent/uplink/uplink.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace larch::agent {
namespace {

// Sessions may have gone unrenewed for long, so no ping waits in this first part of an attachment.
constexpr Duration kPromptPings = 1s;
// A packet for each process's ping was over a quarter of a leader's packets. So only a few may leave apart,
// and then one in each gap. See journal/machines-0.8.0.md.
constexpr Duration kPingGap = 250ms;
constexpr int kPingsApart = 4;
// After a heartbeat. With the wait for that, under the two seconds that a silent loss may cost.
constexpr Duration kSilence = 800ms;
// TCP takes several round trips to open its window, or to mend a loss, and delivers nothing meanwhile.
constexpr int kRoundTripsOfSilence = 4;
// An Attach has fewer, so that a far agent can try several servers within a lease.
constexpr int kRoundTripsForAttach = 1;
constexpr Duration kLongestRoundTrip = 500ms;  // That a link may have.
// Beyond this, a new connection takes so long that no ping can spare the time to wait for company.
constexpr Duration kFarRoundTrip = 250ms;
constexpr Duration kSilenceOfNews = 100ms;  // A move costs only a round trip.
constexpr Duration kChoked = 2s;
constexpr Duration kFirstBeatWait = 50ms;  // For what the clients are about to send again.
constexpr Duration kDetourWait = 500ms;
// The word of a new leader can be lost with a connection that broke silently.
constexpr Duration kLeaderlessPatience = 3s;

}  // namespace

Uplink::Uplink(wire::Transport& transport, Listener& listener, Counters& counters,
               const std::vector<wire::ServerAddress>& servers, uint64_t seed, std::string machine)
    : outbox_(transport),
      listener_(listener),
      counters_(counters),
      random_(seed),
      servers_(outbox_, servers, random_()),
      news_source_(servers_, std::move(machine)) {}

void Uplink::on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) {
  if (auto* directory = std::get_if<wire::Directory>(&message)) {
    servers_.on_directory(connection, std::move(*directory));
    const std::optional<Way> best = servers_.best_way();
    if (way_ && best && (best->rank() > way_->rank() || (best->direct() && !way_->direct()))) leave(now);
    attach_at_ = now + wait_before_detour();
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
  if (const auto* echo = std::get_if<wire::Echo>(&message)) return juror_.on_echo(now, connection, *echo);
  if (std::holds_alternative<wire::Alive>(message)) servers_.on_alive(connection);
  if (!way_) return;
  if (connection != way_->connection) {
    // Our follower may be silent.
    const auto* reroute = std::get_if<wire::Reroute>(&message);
    if (reroute != nullptr && reroute->through == way_->leader) on_reroute(now, reroute->through);
    return;
  }

  heard_at_ = now;
  if (pulse_) pulse_->on_heard();
  if (const auto* attached = std::get_if<wire::Attached>(&message)) {
    if (attached->epoch != epoch_ || pulse_) return;
    outbox_.set_budget(attached->packet_budget);
    rights_ = attached->rights;
    offers_news_ = attached->offers_news;
    on_attached(now);
  } else if (const auto* detached = std::get_if<wire::Detached>(&message)) {
    if (detached->epoch != epoch_) return;
    servers_.on_detached(connection);
    leave(now);
  } else if (!pulse_) {
    return;  // The tail of an earlier attachment.
  } else if (const auto* reply = std::get_if<wire::HeartbeatReply>(&message)) {
    if (const std::optional<Instant> end = pulse_->on_reply(now, *reply)) listener_.on_lease(*end);
    round_trip_ = pulse_->round_trip();
    offers_news_ |=
        bool{reply->stamp.value.time.term};  // Both come with format 8, which may begin at any time.
    listener_.on_server_message(now, std::move(message));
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
    attach_at_ = now + wait_before_detour();
  }
}

Instant Uplink::poll(Instant now) {
  if (now >= silence_deadline()) {
    const wire::ConnectionId silent = way_->connection;
    // A first silence is mostly the leader's fault, and then the election needs the followers' links.
    const bool is_repeated = !pulse_;
    ++counters_.silences;
    leave(now);
    servers_.redial(now, silent, "the leader is silent on it");
    attach(now);  // By the last probe's answers.
    if (is_repeated) servers_.probe();
  }
  if (!way_ && now >= attach_at_) attach(now);
  if (juror_.poll(now) && pulse_) send_timings(now);
  const uint64_t packets = outbox_.packets();
  const Instant pings_due = outbox_.poll(now);
  if (outbox_.packets() != packets) company_ = std::max(company_, Pulse::Company::pings);
  if (pulse_) beat(now);
  company_ = Pulse::Company::none;

  const Instant next = !way_ ? attach_at_ : pulse_ ? pulse_->next_poll() : kNever;
  const wire::ConnectionId in_use = way_ ? way_->connection : wire::ConnectionId{};
  return std::min({next, pings_due, silence_deadline(), juror_.next_poll(),
                   servers_.poll(now, in_use, /*in_haste=*/!pulse_)});
}

void Uplink::leave(Instant now) {
  if (!way_) return;
  if (std::exchange(pulse_, {})) listener_.on_detached();
  send(wire::Detached{epoch_});
  way_.reset();
  attach_at_ = now + attach_backoff_.next(random_) + wait_before_detour();
  counters_.attached = counters_.relayed = 0;
}

// Followers go on naming a dead leader for a while. Trying them would cost a crowd's packets just when the
// election needs their links.
Duration Uplink::wait_before_detour() const {
  const std::optional<Way> best = servers_.best_way();
  return saves_packets() && best && !best->direct() && best->term == attached_term_ ? kDetourWait
                                                                                    : Duration{};
}

void Uplink::attach(Instant now) {
  servers_.take_turn();
  way_ = servers_.best_way();
  if (way_) {
    // Else writes would wait out a lease that is no longer used.
    send(wire::Attach{++epoch_, way_->term == attached_term_ ? attached_epoch_ : wire::Epoch{}});
    attach_sent_ = now;
    send_timings(now);  // Before anything that the way may choke on.
    lost_since_ = kNever;
    return listener_.on_attaching(now);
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
  attached_term_ = way_->term;
  attached_epoch_ = epoch_;
  round_trip_ = now - attach_sent_;
  pulse_.emplace(saves_packets() ? now + kFirstBeatWait : now, round_trip_, random_());
  attach_backoff_.reset();
  ++counters_.attachments;
  counters_.attached = 1;
  counters_.relayed = way_->direct() ? 0 : 1;
  listener_.on_attached();
}

void Uplink::on_reroute(Instant now, ServerId through) {
  servers_.prefer(way_->term, through);
  const std::optional<Way> best = servers_.best_way();
  if (!best || best->through != through || way_->through == through) return;
  leave(now);
  attach_at_ = now;
}

void Uplink::send(const wire::Message& message) {
  sent_ = true;
  outbox_.send(way_->connection, message);
}

wire::ConnectionId Uplink::source_of_news(Instant now, wire::ConnectionId current) {
  if (!offers_news_) return {};
  if (attached()) return news_source_.choose(now, *way_);
  return servers_.is_open(current) ? current : wire::ConnectionId{};
}

Instant Uplink::end_of_patience(wire::ConnectionId source, Instant owed_since) const {
  if (owed_since == kNever || !attached() || source == way_->connection) return kNever;
  return std::max(owed_since, outbox_.last_progress(source)) + kSilenceOfNews +
         kRoundTripsOfSilence * round_trip_;
}

void Uplink::send_on(wire::ConnectionId connection, const wire::Message& message) {
  if (attached() && connection == way_->connection) return forward(message);
  if (servers_.is_open(connection)) outbox_.send(connection, message);
}

// Without a lease, further recalls travel with the next renewal, and need no answer.
bool Uplink::should_end_lease(Instant now) {
  return pulse_->is_pestered(now) && saves_packets() && !listener_.needs_lease() && pulse_->can_end_lease();
}

void Uplink::answer_recall(const wire::Recalled& answer) {
  if (answer.ends_lease) pulse_->on_lease_ended();
  send(answer);
}

void Uplink::forward_ping(Instant now, wire::Ping ping) {
  if (pulse_ && now >= attach_sent_ + kPromptPings && round_trip_ < kFarRoundTrip) {
    if (saves_packets()) return outbox_.send(now, way_->connection, std::move(ping), wire::Patience::renewal);
    if (now >= pings_leave_at_) {
      pings_paid_until_ = std::max(pings_paid_until_, now) + kPingGap;
      pings_leave_at_ = pings_paid_until_ - kPingsApart * kPingGap;
    }
    if (now < pings_leave_at_) return outbox_.send_by(pings_leave_at_, way_->connection, std::move(ping));
  }
  company_ = std::max(company_, Pulse::Company::pings);
  send(std::move(ping));
}

void Uplink::beat(Instant now) {
  const bool lets_lease_lapse = saves_packets() && !listener_.needs_lease();
  std::optional<wire::Heartbeat> heartbeat =
      pulse_->poll({now, company_, listener_.wants_lease(), lets_lease_lapse});
  if (!heartbeat) return;
  const uint64_t hits = counters_.reads_cached + counters_.reads_on_copies;
  heartbeat->cache_hits = hits - std::exchange(hits_reported_, hits);
  send(*heartbeat);
}

void Uplink::send_timings(Instant now) {
  std::optional<wire::Timings> timings = juror_.timings(now);
  if (!timings) return;
  // A way round may be as good.
  if (pulse_ && !way_->direct()) {
    const Duration trip = std::max(round_trip_, now - std::min(now, pulse_->unanswered_since()));
    for (auto& [server, waits] : timings->servers) {
      if (server == way_->leader) waits.now = std::min(waits.now, trip);
    }
  }
  outbox_.send(way_->connection, *std::move(timings));
}

bool Uplink::is_choked(Instant now) const { return pulse_->unanswered_since() <= now - kChoked; }

Instant Uplink::silence_deadline() const {
  const Instant asked = pulse_ ? pulse_->unanswered_since() : way_ ? attach_sent_ : kNever;
  if (asked == kNever) return kNever;
  const int trips = pulse_ ? kRoundTripsOfSilence : kRoundTripsForAttach;
  const Duration patience = kSilence + trips * std::min(round_trip_, kLongestRoundTrip);
  return std::max({asked, heard_at_, outbox_.last_progress(way_->connection)}) + patience;
}

}  // namespace larch::agent
