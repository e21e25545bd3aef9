#include "agent/core.h"

#include <algorithm>

#include "agent/feed_relay.h"
#include "base/check.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "base/pause_watch.h"
#include "base/planted.h"
#include "rights/rights.h"
#include "wire/urgency.h"

namespace larch::agent {
namespace {

// Once this much waits to leave for the leader, each client may add only its share until that has drained.
constexpr size_t kCongestedBytes = 1 << 20;
constexpr size_t kShareBytes = 64 << 10;
constexpr size_t kFullBytes = 16 << 20;  // Beyond this only pings, cancels and unlocks pass.
// Beyond this nothing does, since the connection would be closed for all.
constexpr size_t kOverflowBytes = 64 << 20;
// A client with this much unread gets no more reads, so that it stalls only itself.
constexpr size_t kMaxUnreadBytes = 4 << 20;
// One client's share of the leader's room for unanswered reads, and what each message takes beside its reads.
constexpr size_t kMaxReadingBytes = 8 << 20;
constexpr size_t kBytesPerReads = 128;
// With a heartbeat's period, under the two seconds after which a client tries another agent.
constexpr Duration kLongWait = 500ms;
constexpr Duration kReassurancePeriod = 100ms;
// A client that runs has sent another by then. An older one would lengthen the lease of one that hangs.
constexpr Duration kOldestPing = 1200ms;

wire::ConnectionId connection_of(wire::Route route) { return {route.value}; }

LogPoint logged_by(const wire::Message& message) {
  return std::visit(Overloaded{[](const wire::Answers& answers) {
                                 return answers.fill ? answers.fill->logged : LogPoint{};
                               },
                               [](const wire::Brought& brought) {
                                 return brought.fills.empty() ? LogPoint{} : brought.fills.back().logged;
                               },
                               [](const wire::Reply& reply) { return reply.logged; },
                               [](const wire::Receipt& receipt) { return receipt.logged; },
                               [](const wire::HeartbeatReply& reply) { return reply.logged; },
                               [](const auto& /*other*/) { return LogPoint{}; }},
                    message);
}

LogPoint floor_of(const wire::Message& message) {
  return std::visit(Overloaded{[](const wire::Answers& answers) { return answers.floor; },
                               [](const wire::Reply& reply) { return reply.floor; },
                               [](const wire::Receipt& receipt) { return receipt.floor; },
                               [](const auto& /*other*/) { return LogPoint{}; }},
                    message);
}

bool is_of_subscription(const wire::Message& message) {
  const auto* answers = std::get_if<wire::Answers>(&message);
  return (answers != nullptr && answers->subscription) || std::holds_alternative<wire::News>(message) ||
         std::holds_alternative<wire::Unsubscribed>(message);
}

// What a server would close the connection for. That connection is every client's, so it is caught here.
std::optional<std::string> fault_in(const wire::Message& message) {
  if (const auto* reads = std::get_if<wire::Reads>(&message)) {
    if (reads->fill || reads->subscription) return "only an agent may ask for a range";
    if (reads->reads.empty() || reads->reads.size() > wire::kMaxReadsInMessage) {
      return fmt::format("a message holds from 1 to {} reads", wire::kMaxReadsInMessage);
    }
  } else if (const auto* ping = std::get_if<wire::Ping>(&message)) {
    if (!ping->silent.value.empty()) return "only an agent may name silent sessions";
    if (ping->sessions.size() + ping->dead.value.size() > wire::kMaxSessionsInPing) {
      return fmt::format("a ping names at most {} sessions", wire::kMaxSessionsInPing);
    }
  } else if (!std::holds_alternative<wire::Request>(message) &&
             !std::holds_alternative<wire::Open>(message) && !std::holds_alternative<wire::Cancel>(message) &&
             !std::holds_alternative<wire::KeepTurn>(message)) {
    return fmt::format("a client may not send a message of type {}", message.index());
  }
  return std::nullopt;
}

}  // namespace

Core::Core(wire::Transport& transport, const Options& options)
    : transport_(transport),
      name_of_user_(options.name_of_user),
      greeting_{options.cluster, options.charts},
      introduction_(options.introduction),
      table_(options.table),
      clients_spin_(options.clients_spin),
      ledger_(options.introduction ? options.introduction->machine : "",
              options.seed >> 32),  // Half, so that it gives away no epoch.
      uplink_(transport, *this, counters_, options.servers, options.seed,
              options.introduction ? options.introduction->machine : ""),
      guesser_(options.cache_bytes) {
  if (options.cache_bytes == 0) return;
  cache_.emplace(Upkeep::lease, options.cache_bytes, options.piece_bytes, shelf_, guesser_, counters_);
  if (!table_) return;
  copy_.emplace(Upkeep::news, options.cache_bytes, options.piece_bytes, shelf_, guesser_, counters_);
  copy_->share_memory_with(*cache_);
  cache_->share_memory_with(*copy_);
  subscriber_.emplace(uplink_, *copy_, table_, counters_, ~options.seed);
}

void Core::on_open(Instant /*now*/, wire::ConnectionId connection, wire::Role peer) {
  if (peer == wire::Role::server && introduction_) transport_.send(connection, *introduction_);
  if (peer != wire::Role::local) return;
  clients_[connection].route = {connection.value};
  if (!greeting_.cluster.empty()) transport_.send(connection, greeting_);
  if (!limited_.rights.empty()) transport_.send(connection, limited_);
  counters_.clients = clients_.size();
}

void Core::on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) {
  now_ = now;
  if (const auto client = clients_.find(connection); client != clients_.end()) {
    note_any_stall(now);
    if (client->second.has_no_other_agent) silences_.on_message(now, message);
    on_client_message(now, client->second, message);
  } else if (auto* page = std::get_if<wire::ChangesPage>(&message)) {
    pass_on_page(transport_, std::move(*page));
  } else if (is_of_subscription(message)) {
    if (subscriber_) on_subscribed_message(now, message);
  } else {
    if (!std::holds_alternative<wire::Receipt>(message) &&
        !std::holds_alternative<wire::Directory>(message) && !std::holds_alternative<wire::Echo>(message))
      heard_at_ = now;
    uplink_.on_message(now, connection, std::move(message));
  }
}

void Core::on_close(Instant now, wire::ConnectionId connection, const std::string& reason) {
  if (clients_.erase(connection) == 0) uplink_.on_close(now, connection, reason);
  door_.on_gone({connection.value});
  if (cache_) cache_->turns().on_client_gone({connection.value});
  counters_.clients = clients_.size();
}

Instant Core::poll(Instant now) {
  if (stopping_) return kNever;
  note_any_stall(now);
  if (copy_) copy_->set_thrifty(door_.held() > 0);
  while (std::optional<Door::Call> call = door_.take_due(now)) let_in(now, *std::move(call));
  // Before the uplink, so that a heartbeat can share the packet, and after it, in case it has left a server.
  if (subscriber_) poll_subscriber(now);
  if (auto silent = uplink_.attached() ? silences_.take_due(now) : std::vector<wire::Credentials>();
      !silent.empty())
    uplink_.forward_ping(now, {.silent = {std::move(silent)}});
  Instant wake = uplink_.poll(now);
  if (subscriber_) wake = std::min(wake, poll_subscriber(now));
  if (cache_) cache_->turns().end_long_turns(now);
  if (uplink_.take_sent()) {
    if (auto report = uplink_.attached() ? ledger_.take_report(now) : std::nullopt)
      uplink_.send(*std::move(report));
    counters_.cache_ranges = counters_.cache_bytes = 0;
    if (cache_) cache_->tidy();
    if (copy_) copy_->tidy();
    if (cache_) send_releases();
  }
  reassure_clients(now);
  return poll_due_ = std::min({wake, uplink_.flush(now), std::max(door_.next_due(), now)});
}

// What has lain in a socket for a lease may be a dead process's, whose session lives on a reprieve. With a
// new attachment, only those that live send their calls again.
void Core::note_any_stall(Instant now) {
  if (now - kSessionLease > std::exchange(poll_due_, now) && uplink_.attached()) uplink_.leave(now);
}

// A Pong is as late as the log is. A client that moved for that would send all its calls again, and so make
// the log later still. But if this agent's own link is to blame, another's may be better.
void Core::reassure_clients(Instant now) {
  if (!uplink_.attached() || heard_at_ < next_reassurance_ || uplink_.is_choked(now)) return;
  next_reassurance_ = heard_at_ + kReassurancePeriod;
  for (auto& [connection, client] : clients_) {
    if (client.waits_since > heard_at_ - kLongWait) continue;
    client.waits_since = now;
    transport_.send(connection, wire::Alive{});
  }
}

void Core::end_wait(wire::Route route, wire::Message& answer) {
  const auto client = clients_.find(connection_of(route));
  if (client == clients_.end()) return;
  client->second.waits_since = kNever;
  send_to(route, answer);
}

// They can wait, so they share a packet with something that can't.
void Core::send_releases() {
  wire::Release release{cache_->take_released()};
  if (!release.ranges.empty()) uplink_.send(std::move(release));
  uplink_.take_sent();
}

// An action begins with a read or a lock call, so its holes are filled within a wait that it has anyway. That
// also spreads out the refills of a range that was recalled from a thousand agents at once.
void Core::fill_holes(Instant now, Cache* cache, const wire::Credentials& session) {
  if (!can_fetch(cache)) return;
  for (wire::Reads& refill : cache->fill_holes(now, session)) fetch(*cache, std::move(refill));
}

void Core::fetch_ahead(Instant now, Cache* cache, const wire::Credentials& session) {
  if (!can_fetch(cache) || uplink_.backlog() >= kShareBytes) return;
  for (wire::Reads& reads : cache->fetch_ahead(now, session)) fetch(*cache, std::move(reads));
}

// A leased answer is above any floor, so it serves while there is no news.
Cache* Core::cache_for(bool is_unleased) {
  if (is_unleased && subscriber_ && subscriber_->follows()) return &*copy_;
  return cache_ ? &*cache_ : nullptr;
}

bool Core::can_fetch(const Cache* cache) const {
  return cache != nullptr && (!cache->follows() || subscriber_->is_open());
}

void Core::fetch(const Cache& cache, wire::Reads&& reads) {
  cache.follows() ? subscriber_->send(std::move(reads)) : uplink_.forward(std::move(reads));
}

void Core::on_subscribed_message(Instant now, wire::Message& message) {
  if (const auto* news = std::get_if<wire::News>(&message)) return subscriber_->on_news(now, *news);
  if (const auto* end = std::get_if<wire::Unsubscribed>(&message))
    return subscriber_->on_unsubscribed(now, *end);
  if (subscriber_->on_answers(now, std::get<wire::Answers>(message))) pass_on_answers(now, message);
}

Instant Core::poll_subscriber(Instant now) {
  const Instant wake = subscriber_->poll(now);
  std::vector<wire::Reads> returned = subscriber_->take_returned();
  for (wire::Reads& reads : returned) {
    LARCH_CHECK(uplink_.attached() && !reads.fill && !reads.subscription);
    const auto client = clients_.find(connection_of(reads.route));
    if (client == clients_.end()) continue;
    const bool was_parked = reads.floor.has_value();
    if (was_parked) end_reading(client->second, reads.session.id);
    wire::Message message = std::move(reads);
    was_parked ? on_reads(now, client->second, message, true) : forward(client->second, message);
  }
  return returned.empty() ? wake : poll_subscriber(now);
}

void Core::on_pause(Instant now) {
  distrust_until_ = now + kDistrustAfterPause;
  if (cache_) cache_->end_lease();
}

void Core::shut_down(Instant now) {
  stopping_ = true;
  uplink_.leave(now);
}

// After a long cut, the leases may not last for another round trip.
void Core::on_attaching(Instant now) {
  for (const auto& [connection, client] : clients_) {
    if (client.ping && client.pinged_at > now - kOldestPing) uplink_.forward_ping(now, *client.ping);
  }
}

void Core::on_attached() {
  silences_.on_attached();
  if (limited_.rights != uplink_.rights()) on_new_rights();
  for (auto& [connection, client] : clients_) {
    client.ping.reset();
    client.reading.clear();
    client.reading_bytes = 0;
    client.waits_since = kNever;
    ++client.resends_unechoed;
    transport_.send(connection, wire::Resend{});
  }
}

// Every range is stale by now, but stale ones still serve for guesses.
void Core::on_new_rights() {
  limited_.rights = uplink_.rights();
  log::info("this agent's rights: {}",
            limited_.rights.empty() ? "everything" : without_subscripts(limited_.rights));
  if (cache_) cache_->forget_all();
  if (copy_) copy_->forget_all();
  guesser_.forget_all();
  for (const auto& [connection, client] : clients_) transport_.send(connection, limited_);
}

void Core::on_detached() {
  if (cache_) cache_->on_detached();
  if (subscriber_) subscriber_->on_detached();
  guesser_.on_detached();
  door_.on_detached(now_);
  escrow_.on_detached();
  leader_clock_ = {};
}

void Core::on_lease(Instant end) {
  if (cache_ && end > distrust_until_) cache_->on_lease(end);
}

void Core::on_server_message(Instant now, wire::Message&& message) {
  if (cache_) cache_->advance_to(logged_by(message));
  if (subscriber_) subscriber_->on_floor(floor_of(message));
  std::visit(
      Overloaded{[&](const wire::Reply& /*reply*/) { on_leaders_reply(now, message); },
                 [&](const wire::Receipt& receipt) { on_receipt(receipt); },
                 [&](const wire::Escrow& escrow) { escrow_.on_escrow(escrow); },
                 [&](const wire::Answers& /*answers*/) { on_answers(now, message); },
                 [&](const wire::Bringing& bringing) {
                   if (cache_) cache_->turns().on_bringing(bringing);
                 },
                 [&](const wire::Brought& brought) { on_brought(brought); },
                 [&](const wire::Opened& opened) { end_wait(opened.route, message); },
                 [&](const wire::HeartbeatReply& reply) { leader_clock_.on_stamp(now, reply.stamp.value); },
                 [&](const wire::Soon& soon) { wake_ahead(soon.route); },
                 [&](const wire::Pong& pong) {
                   for (const SessionId session : pong.ended) silences_.on_ended(session);
                   end_wait(pong.route, message);
                 },
                 [&](const wire::Recall& recall) { on_recall(now, recall); },
                 [](const auto& /*not for agents*/) {}},
      message);
}

void Core::on_recall(Instant now, const wire::Recall& recall) {
  if (cache_) cache_->on_recall(now, recall);
  const bool ends_lease = uplink_.should_end_lease(now) && cache_ && is_idle();
  if (!recall.tag) return;
  if (ends_lease && !planted(Bug::use_ended_lease)) cache_->end_lease();
  uplink_.answer_recall({recall.tag, ends_lease, recall.all});
}

// To end the lease within an action would cost it another round trip, in which the next recall may come.
bool Core::is_idle() const {
  const auto is_reading = [](const auto& client) { return !client.second.reading.empty(); };
  return !cache_->has_requests_in_flight() && std::ranges::none_of(clients_, is_reading);
}

std::string_view Core::leftover() const {
  if (!std::ranges::all_of(clients_, [](const auto& client) { return client.second.reading.empty(); }))
    return "a read";
  if (door_.held() > 0) return "a call at the door";
  if (escrow_.awaits_replies()) return "a deposit";
  if (subscriber_ && !subscriber_->leftover().empty()) return subscriber_->leftover();
  return cache_ ? cache_->leftover() : "";
}

LogPoint Core::show_copy(std::vector<std::shared_ptr<const cache::Range>>& ranges) {
  if (!subscriber_) return {};
  for (const auto& [begin, entry] : copy_->ranges()) {
    if (entry.id) ranges.push_back(entry.range);
  }
  return subscriber_->position();
}

void Core::on_receipt(const wire::Receipt& receipt) {
  if (escrow_.on_receipt(receipt)) wake_ahead(receipt.route);
  pass_on_early_replies();
}

void Core::wake_ahead(wire::Route client) {
  if (!clients_spin_) return;
  ++counters_.wakings_ahead;
  send_to(client, wire::Soon{});
}

void Core::pass_on_early_replies() {
  for (wire::Reply& reply : escrow_.take_replies()) {
    ++counters_.early_replies;
    wire::Message message = std::move(reply);
    on_reply(message);
  }
}

void Core::on_leaders_reply(Instant now, wire::Message& message) {
  const EscrowClient::Sequel sequel = escrow_.on_reply(std::get<wire::Reply>(message));
  if (sequel == EscrowClient::Sequel::pass_on) on_reply(message);
  pass_on_early_replies();
  if (sequel != EscrowClient::Sequel::contradiction) return;
  ++counters_.contradictions;
  log::warning("a request did not end as its receipts said: a client may have used a number twice");
  uplink_.leave(now);
}

void Core::on_reply(wire::Message& message) {
  auto& reply = std::get<wire::Reply>(message);
  if (cache_) cache_->on_reply(reply);
  const wire::Route route = reply.route;
  // Its next read will need that.
  if (const auto client = clients_.find(connection_of(route));
      client != clients_.end() && client->second.follows && copy_ && copy_->holds_any())
    subscriber_->reach({.point = reply.floor});
  if (cache_ && cache_->keep_grant(reply)) return wake_ahead(route);
  send_to(route, message);
}

void Core::on_brought(const wire::Brought& brought) {
  if (cache_) return pass_on_grant(cache_->turns().on_brought(brought));
  wire::Release release;
  for (const wire::Fill& fill : brought.fills) release.ranges.push_back(fill.id);
  if (!release.ranges.empty()) uplink_.send(std::move(release));
}

// Both the agent's own fetch and what the leader brings may keep it back.
void Core::pass_on_grant(std::optional<wire::Reply> grant) {
  if (grant && !cache_->keep_grant(*grant)) send_to(grant->route, *grant);
}

void Core::on_answers(Instant now, wire::Message& message) {
  std::optional<wire::Reply> grant =
      cache_ ? cache_->on_answers(now, std::get<wire::Answers>(message)) : std::nullopt;
  pass_on_answers(now, message);
  pass_on_grant(std::move(grant));
}

void Core::pass_on_answers(Instant now, wire::Message& message) {
  auto& answers = std::get<wire::Answers>(message);
  const auto client = clients_.find(connection_of(answers.route));
  if (client != clients_.end()) end_reading(client->second, answers.session);
  guesser_.on_answers(now, answers);
  if (transport_.backlog(connection_of(answers.route)) > 2 * kMaxUnreadBytes) {
    answers.status = Status::retry;
    answers.results.clear();
  }
  send_to(answers.route, message);
}

void Core::on_client_message(Instant now, Client& client, wire::Message& message) {
  if (const auto* wish = std::get_if<wire::WantCopies>(&message)) {
    client.largest_copy = wish->largest;
    client.reads_room = wish->range_layout == cache::LeaseTable::kRangeLayout;
    client.follows = wish->follows;
    client.uses_door |= wish->follows;
    if (subscriber_ && wish->follows) subscriber_->on_wanted();
    return;
  }
  if (const auto* wish = std::get_if<wire::CatchUp>(&message)) {
    if (subscriber_ && subscriber_->follows()) subscriber_->reach(wish->floor);
    return;
  }
  if (std::holds_alternative<wire::OnlyAgent>(message)) {
    client.has_no_other_agent = true;
    return;
  }
  if (const auto* hits = std::get_if<wire::CopyHits>(&message)) {
    counters_.reads_on_copies += hits->reads;
    return;
  }
  if (const auto* usage = std::get_if<wire::Usage>(&message)) return ledger_.add(now, *usage);
  if (auto* runs = std::get_if<wire::RunCounts>(&message)) {
    for (wire::RunCount& count : runs->counts) counters_.runs.add(std::move(count));
    return;
  }
  if (auto* wish = std::get_if<wire::WantChanges>(&message))
    return pass_on_wish(transport_, uplink_.servers(), connection_of(client.route), std::move(*wish));
  if (std::holds_alternative<wire::Resend>(message)) {
    if (client.resends_unechoed > 0) --client.resends_unechoed;
    return;
  }
  if (const std::optional<std::string> fault = fault_in(message)) {
    dismiss(client, *fault);
    return;
  }
  if (auto* ping = std::get_if<wire::Ping>(&message); ping != nullptr && !uplink_.attached())
    return on_ping_while_detached(now, client, std::move(*ping));
  if (!uplink_.attached() || client.resends_unechoed > 0) return;
  if (!std::holds_alternative<wire::Ping>(message)) {
    if (std::optional<Door::Call> earlier = door_.take_call_of(client.route))
      let_in(now, *std::move(earlier));
  }

  if (std::holds_alternative<wire::Request>(message)) {
    on_request(now, client, message);
  } else if (std::holds_alternative<wire::Reads>(message)) {
    on_reads(now, client, message);
  } else if (auto* open = std::get_if<wire::Open>(&message)) {
    open->route = client.route;
    const wire::Peer* peer = transport_.peer(connection_of(client.route));
    open->owner.account.value = peer != nullptr ? peer->user.value_or(0) : 0;
    if (admits(client)) {
      client.waits_since = std::min(client.waits_since, now);
      forward(client, message);
    } else {
      send_to(client.route, wire::Opened{.nonce = open->nonce, .status = Status::retry});
    }
  } else if (uplink_.backlog() < kOverflowBytes) {
    if (auto* ping = std::get_if<wire::Ping>(&message)) {
      ping->route = client.route;
      client.waits_since = std::min(client.waits_since, now);
      uplink_.forward_ping(now, std::move(*ping));
    } else {
      forward(client, message);
    }
  }
}

void Core::on_ping_while_detached(Instant now, Client& client, wire::Ping&& ping) {
  if (ping.has_only_notes()) return;  // It renews nothing, and will be sent again.
  ping.route = client.route;
  if (uplink_.takes_pings() && uplink_.backlog() < kFullBytes) uplink_.forward_ping(now, ping);
  client.ping = std::move(ping);
  client.pinged_at = now;
}

void Core::hold_back(const Client& client, wire::Message&& call) {
  ++counters_.calls_held_back;
  door_.hold(client.route, std::move(call));
}

void Core::let_in(Instant now, Door::Call&& call) {
  Client& client = clients_.at(connection_of(call.first));
  LARCH_CHECK(uplink_.attached() && client.uses_door && client.resends_unechoed == 0);
  now_ = now;
  std::holds_alternative<wire::Request>(call.second) ? on_request(now, client, call.second)
                                                     : on_reads(now, client, call.second);
}

// Whatever the client has said.
void Core::name_sender(const Client& client, SignalJob& order) const {
  const wire::Peer* peer = transport_.peer(connection_of(client.route));
  order.sender.value = peer != nullptr && peer->user ? name_of_user_(*peer->user) : "an unknown user";
  order.account.value = peer != nullptr ? peer->user.value_or(0) : 0;
  log::info("{} asks to {}", peer != nullptr ? peer->address : "a client", describe_signal(order));
}

void Core::on_request(Instant now, Client& client, wire::Message& message) {
  if (client.uses_door && !door_.lets_pass(now, client.route, message))
    return hold_back(client, std::move(message));
  auto& request = std::get<wire::Request>(message);
  request.route = client.route;
  const size_t backlog = uplink_.backlog();
  const bool urgent = backlog >= kCongestedBytes && backlog < kOverflowBytes && wire::is_urgent(request);
  // Two with one number would make it unclear which of them a Reply is about.
  if ((!urgent && !admits(client)) || (cache_ && cache_->is_in_flight(request))) {
    send_to(client.route,
            wire::Reply{.session = request.session.id, .number = request.number, .result = {Status::retry}});
    return;
  }
  ++counters_.requests;
  if (auto* order = std::get_if<SignalJob>(&request.command)) name_sender(client, *order);
  if (client.uses_door) door_.on_sent(now, client.route, message);
  Cache* const readers = cache_for(client.follows);
  if (std::holds_alternative<Lock>(request.command)) fill_holes(now, readers, request.session);
  if (cache_) {
    cache_->on_request(now, request);
    for (wire::TurnReport& report : cache_->turns().on_request(request)) uplink_.send(std::move(report));
  }
  if (escrow_.deposit(request, [&](const wire::Message& escrowed) { forward(client, escrowed); })) {
    ++counters_.deposits;
  } else {
    forward(client, message);
  }
  if (auto ahead = can_fetch(readers) ? readers->fetch_for(request) : std::nullopt)
    fetch(*readers, *std::move(ahead));
}

void Core::on_reads(Instant now, Client& client, wire::Message& message, bool has_waited) {
  auto& reads = std::get<wire::Reads>(message);
  reads.route = client.route;
  const bool is_reading = transport_.backlog(connection_of(client.route)) <= kMaxUnreadBytes;
  const std::optional<Guess> guess = Guesser::unwrap(reads);
  Cache* const cache =
      cache_for(reads.floor && reads.allow_cached && std::ranges::all_of(reads.reads, cache::is_cacheable));
  if (is_reading && cache != nullptr) {
    if (answer_from_cache(now, *cache, client, reads)) return fetch_ahead(now, cache, reads.session);
    if (guess && answer_by_guess(now, *cache, reads, *guess)) return;
  }
  if (client.uses_door && !door_.lets_pass(now, client.route, message)) {
    if (guess) reads.reads.front() = *guess;
    return hold_back(client, std::move(message));
  }
  if (!is_reading || !admits_reads(client, reads)) {
    send_to(client.route,
            wire::Answers{.session = reads.session.id, .tag = reads.tag, .status = Status::retry});
    return;
  }
  // Its own answer would come behind that fetch. Once is enough, as a fill may leave out a busy key.
  const cache::Miss* miss = can_fetch(cache) && cache->follows() ? cache->miss() : nullptr;
  if (miss != nullptr && !has_waited && cache->awaits_record(*miss)) return subscriber_->park(reads, *miss);
  counters_.reads_forwarded += reads.reads.size();
  if (client.uses_door) door_.on_sent(now, client.route, message);
  guesser_.on_forwarded(reads, guess.has_value());
  if (can_fetch(cache)) cache->before_forwarding(now, reads);
  if (reads.allow_cached) fill_holes(now, cache, reads.session);
  if (can_fetch(cache) && cache->follows()) {
    subscriber_->send(reads);
  } else {
    forward(client, message);
  }
  // Behind the read, so that a leader with little room refuses these first.
  if (reads.allow_cached) fetch_ahead(now, cache, reads.session);
}

bool Core::answer_from_cache(Instant now, Cache& cache, Client& client, const wire::Reads& reads) {
  const bool has_ended = cache.follows() && subscriber_->has_ended(reads.session.id);
  const bool is_behind = cache.follows() && !subscriber_->reach(reads.floor.value());
  Cache::Served served = cache.serve(now, reads, client.largest_copy, !is_behind && !has_ended);
  if (is_behind && !has_ended && cache.miss() == nullptr && admits_reads(client, reads)) {
    subscriber_->park(reads);
    return true;
  }
  if (served.results.empty()) return false;
  for (wire::Copy& copy : served.copies) {
    if (!client.reads_room) cache::bring_nodes(copy, table_);
    send_to(client.route, std::move(copy));
  }
  send_to(client.route, wire::Answers{.session = reads.session.id,
                                      .tag = reads.tag,
                                      .cached = true,
                                      .results = std::move(served.results),
                                      .as_of = cache.follows() ? subscriber_->position() : cache.as_of(),
                                      .is_unleased = cache.follows(),
                                      .floor = cache.follows() ? subscriber_->position() : LogPoint{}});
  return true;
}

bool Core::answer_by_guess(Instant now, Cache& cache, const wire::Reads& reads, const Guess& guess) {
  std::optional<Result> answer = guesser_.answer(now, guess);
  // Else a node that has changed once would be guessed for ever. Only a lease holds up its next writer.
  const bool is_worth_holding = cache.follows() ? !guess.expects_nothing : guess.wants_lease;
  if (can_fetch(&cache) && (answer ? is_worth_holding : guess.can_be_put_off)) {
    wire::Reads own{.session = reads.session, .tag = ++last_fetch_for_guess_, .reads = {reads.reads.front()}};
    cache.before_forwarding(now, own);
    if (own.fill && !answer) answer = Result{.flag = true};
    if (own.fill) fetch(cache, std::move(own));
  }
  if (!answer) return false;
  send_to(reads.route, wire::Answers{.session = reads.session.id,
                                     .tag = reads.tag,
                                     .cached = true,
                                     .results = {*std::move(answer)},
                                     .guessed = true});
  return true;
}

bool Core::admits(Client& client) {
  const size_t backlog = uplink_.backlog();
  if (backlog < kCongestedBytes) ++spell_;
  if (std::exchange(client.spell, spell_) != spell_) client.spell_bytes = 0;
  const bool admitted = backlog < kFullBytes && client.spell_bytes < kShareBytes;
  if (!admitted) ++counters_.refusals;
  return admitted;
}

// The library has one Reads in flight for each session, and no other client may take more.
bool Core::admits_reads(Client& client, const wire::Reads& reads) {
  if (!admits(client)) return false;
  const size_t bytes = kBytesPerReads + weight_of(reads);
  if (client.reading_bytes >= kMaxReadingBytes || !client.reading.emplace(reads.session.id, bytes).second) {
    ++counters_.refusals;
    return false;
  }
  client.reading_bytes += bytes;
  return true;
}

void Core::end_reading(Client& client, SessionId session) {
  if (const auto done = client.reading.extract(session)) client.reading_bytes -= done.mapped();
  LARCH_CHECK(client.reading.empty() == (client.reading_bytes == 0));
}

void Core::forward(Client& client, const wire::Message& message) {
  const size_t before = uplink_.backlog();
  uplink_.forward(message);
  client.spell_bytes += std::max(uplink_.backlog(), before) - before;
}

void Core::send_to(wire::Route route, wire::Message& message) {
  if (!clients_.contains(connection_of(route))) return;
  if (const auto* reply = std::get_if<wire::Reply>(&message))
    door_.on_answer(now_, route, reply->result.status);
  if (const auto* answers = std::get_if<wire::Answers>(&message))
    door_.on_answer(now_, route, answers->status);
  if (ClockStamp* stamp = wire::stamp_in(message)) *stamp = leader_clock_.stamp(now_);
  transport_.send(connection_of(route), message);
}

void Core::dismiss(const Client& client, const std::string& reason) {
  log::warning("closing a client's connection: {}", reason);
  const wire::ConnectionId connection = connection_of(client.route);
  transport_.send(connection, wire::Goodbye{reason});
  transport_.close(connection);
  door_.on_gone(client.route);
  clients_.erase(connection);
  counters_.clients = clients_.size();
}

}  // namespace larch::agent
