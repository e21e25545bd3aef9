#include "client/loop/core.h"

#include <algorithm>

#include "base/log.h"
#include "base/overloaded.h"

namespace larch::client {
namespace {

constexpr Duration kPingPeriod = 1s;
// A machine's clients share a clock, and ping only at multiples of this. So its agent wakes once for many.
constexpr Duration kPingGrid = 50ms;
// An agent that brings no word from the cluster for this long may be frozen or cut off. Another is tried.
constexpr Duration kAgentPatience = 2s;
// Calls wait in their sessions while this much is unsent, so that pings never queue behind more.
constexpr size_t kMaxBacklog = 1 << 20;
constexpr size_t kVisitBytesInPing = 128 << 10;   // And one more session's.
constexpr size_t kVisitBytesInRenewal = 1 << 10;  // More would delay it on a thin link.
constexpr Duration kCongestionPause = 200us;
// Between quicker turns, the most that an agent queues for a client passes in under 3 s.
constexpr Duration kSlowTurn = 10ms;
// The link's turn is no longer than the callbacks' was, nor than this, since the cluster may be down.
constexpr Duration kLongestLinkTurn = 250ms;

}  // namespace

Core::Core(wire::Transport& transport, Host& host, ClientOptions options, wire::Owner owner, uint64_t seed)
    : transport_(transport),
      host_(host),
      options_(std::move(options)),
      owner_(std::move(owner)),
      random_(seed),
      copies_(options_.cache_bytes) {
  if (options_.agents.empty())
    throw Error(Status::invalid, "no agent is named: set LARCH_AGENT to its socket");
}

Core::~Core() = default;

std::unique_ptr<SessionHandle> Core::open(SessionOptions options) {
  if (!options.owner) options.owner = owner_;
  options.owner->release = owner_.release;
  const uint64_t nonce = random_();
  const uint64_t secret = random_();
  Session& session =
      *(sessions_[nonce] = std::make_unique<Session>(*this, std::move(options), nonce, secret));
  if (session.id()) by_id_[session.id()] = &session;
  schedule(session);
  return std::make_unique<SessionHandle>(session);
}

bool Core::is_closing_sessions() const {
  return std::ranges::any_of(sessions_, [](const auto& each) {
    return each.second->is_let_go() && each.second->state() < SessionState::expired;
  });
}

void Core::on_open(Instant now, wire::ConnectionId connection, wire::Role /*peer*/) {
  connected_ = true;
  close_reason_.clear();
  set_rights("");
  if (usage::Wills* wills = host_.wills()) wills->use_agent(options_.agents[agent_]);
  copies_.reset(host_.lease_table(connection));
  if (options_.agents.size() == 1) send(wire::OnlyAgent{});
  must_want_copies_ = true;
  send_wishes();
  resend_everything(now);
}

void Core::set_following(bool follows) {
  must_want_copies_ |= std::exchange(follows_, follows) != follows;
  if (!std::exchange(poll_due_, true)) host_.wake();
}

void Core::ask_for_news(const Floor& floor) {
  wanted_news_ = floor;
  if (!std::exchange(poll_due_, true)) host_.wake();
}

void Core::send_wishes() {
  if (std::exchange(must_want_copies_, false) && copies_.largest_wanted() > 0)
    send(wire::WantCopies{copies_.largest_wanted(), cache::LeaseTable::kRangeLayout, follows_});
  if (const auto floor = std::exchange(wanted_news_, {}); floor && copies_.is_for_this_agent(*floor))
    send(wire::CatchUp{floor->least});
}

void Core::on_message(Instant /*earlier*/, wire::ConnectionId /*connection*/, wire::Message&& message) {
  const Instant now = this->now();
  if (const ClockStamp* stamp = wire::stamp_in(message)) {
    leader_clock_.on_stamp(now, *stamp);
    has_had_stamp_ |= leader_clock_.stamped_at() != kNever;
    stamped_at_.store(leader_clock_.stamped_at(), std::memory_order_relaxed);
  }
  std::visit(Overloaded{[&](wire::Reply& reply) {
                          in_recalls_ = in_recalls() + reply.in_recalls.value;
                          if (Session* session = find(reply.session))
                            session->on_reply(now, std::move(reply));
                        },
                        [&](wire::Answers& answers) {
                          if (Session* session = find(answers.session)) {
                            session->on_answers(now, std::move(answers));
                          }
                        },
                        [&](const wire::Opened& opened) { on_opened(now, opened); },
                        [&](wire::Greeting& greeting) { on_greeting(std::move(greeting)); },
                        [&](const wire::Limited& limited) { set_rights(limited.rights); },
                        [&](wire::Copy& copy) { copies_.add(now, std::move(copy)); },
                        [&](const wire::Pong& pong) { on_pong(now, pong); },
                        [&](const wire::Alive& /*alive*/) {
                          if (unheard_since_ != kNever) unheard_since_ = now;
                        },
                        [&](const wire::Resend& /*resend*/) {
                          ++resends_to_echo_;
                          resend_everything(now);
                        },
                        [](const wire::Goodbye& goodbye) {
                          log::warning("the agent is closing the connection: {}", goodbye.reason);
                        },
                        [](const auto& /*not for clients*/) {}},
             message);
}

void Core::on_close(Instant now, wire::ConnectionId /*connection*/, const std::string& reason) {
  close_reason_ = fmt::format("can't reach the agent at {}: {}", options_.agents[agent_], reason);
  disconnect(now);
}

Instant Core::poll(Instant /*earlier*/) {
  poll_due_ = true;
  const Instant now = this->now();
  keep_connected(now);
  for (; resends_to_echo_ > 0; --resends_to_echo_) send(wire::Resend{});
  if (connected_) send_wishes();
  if (connected_ && !run_counts_.counts.empty() && (std::exchange(counts_are_due_, false) || now >= ping_at_))
    send(std::exchange(run_counts_, {}));
  const bool ticks = connected_ || charts_.load(std::memory_order_relaxed) != nullptr;
  if (ticks && now >= ping_at_) ping(now);
  turn_ends_ = now + kLongestTurn;
  report_doubts(now);
  const Instant resume_at = link_turn_ends(now);
  const bool held = now < resume_at;
  if (!held) run_sessions(now);
  note_callbacks(now);
  poll_due_ = !runnable_.empty();
  Instant next = std::min(doubt_at_, held ? resume_at : next_deadline(now));
  if (!connection_) next = std::min(next, dial_at_);
  return ticks ? std::min(next, ping_at_) : next;
}

void Core::note_callbacks(Instant began) {
  const Instant now = host_.now();
  if (now - began < kSlowTurn) return;
  link_turn_limit_ = now + std::min(now - began, kLongestLinkTurn);
  ping_before_slow_turn_ = last_ping_;
}

Instant Core::link_turn_ends(Instant now) const {
  if (now >= link_turn_limit_) return {};
  if (!connected_ || pings_.contains(ping_before_slow_turn_)) return link_turn_limit_;
  const bool ping_may_be_unsent = pings_.contains(last_ping_) && transport_.backlog(connection_) > 0;
  return ping_may_be_unsent ? now + kCongestionPause : Instant{};
}

Instant Core::now() {
  const Instant now = host_.now();
  note_any_pause(now);
  return now;
}

void Core::note_any_pause(Instant now) {
  const Duration length = std::min(host_.uncounted(now), kSessionLease);
  if (length == Duration::zero()) return;
  copies_.on_pause(now);
  for (auto& [tag, ping] : pings_) ping.sent -= length;
  for (const auto& [nonce, session] : sessions_) session->on_pause(length);
  ping_at_ = now;
  doubt_at_ = now;
}

void Core::schedule(Session& session) {
  if (!session.mark_runnable()) return;
  runnable_.push_back(&session);
  if (!std::exchange(poll_due_, true)) host_.wake();
}

bool Core::can_send(Session& session) {
  if (!connected_) return false;
  if (transport_.backlog(connection_) < kMaxBacklog) return true;
  if (session.mark_congested()) congested_.push_back(session.nonce());
  return false;
}

std::string Core::trouble() const {
  if (connected_) return "the cluster did not answer in time";
  return close_reason_.empty() ? "the agent did not answer in time" : close_reason_;
}

void Core::on_opened(Instant now, const wire::Opened& opened) {
  Session* session = find(opened.nonce);
  if (session == nullptr) return;
  if (opened.status == Status::expired && session->state() == SessionState::opening) {
    // An earlier answer was lost. That session has done nothing, so another can take its place.
    auto entry = sessions_.extract(opened.nonce);
    entry.key() = random_();
    session->start_afresh(entry.key(), random_());
    sessions_.insert(std::move(entry));
    return;
  }
  session->on_opened(now, opened);
  if (!session->id()) return;
  // Only another cluster gives an id again. Answers name no more than the id, so its old session must fall
  // silent.
  if (Session* old = std::exchange(by_id_[session->id()], session); old != nullptr && old != session) {
    old->on_ended();
    old->abandon();
  }
  unheard_since_ = kNever;
  dial_backoff_.reset();
}

// As with the kernel's signals, several that come together count as one.
void Core::on_signals(const wire::Pong::Signals& sent) {
  if (!takes_signals() || find(sent.session) == nullptr) return;
  const auto pass_on = [&](uint64_t& had, uint64_t count, JobSignal signal) {
    if (std::exchange(had, std::max(had, count)) < count) options_.on_signal(signal);
  };
  pass_on(signals_[sent.session].interrupts, sent.counts.interrupts, JobSignal::interrupt);
  pass_on(signals_[sent.session].stops, sent.counts.stops, JobSignal::stop);
}

void Core::on_greeting(wire::Greeting&& greeting) {
  cluster_ = std::move(greeting.cluster);
  auto known = std::ranges::find(all_charts_, greeting.charts);
  if (known == all_charts_.end()) known = all_charts_.insert(known, std::move(greeting.charts));
  charts_.store(known->empty() ? nullptr : &*known, std::memory_order_release);
}

void Core::on_pong(Instant now, const wire::Pong& pong) {
  for (const wire::Pong::Signals& sent : pong.signals) on_signals(sent);
  const auto ping = pings_.extract(pong.tag);
  if (!ping) return;
  if (const Duration trip = now - ping.mapped().sent; quickest_trip() == 0s || trip < quickest_trip())
    quickest_trip_.store(trip, std::memory_order_relaxed);
  unheard_since_ = kNever;
  dial_backoff_.reset();
  for (const auto& [id, number] : ping.mapped().visits) {
    if (Session* session = find(id)) session->trail().on_logged(number);
  }
  for (const SessionId id : pong.ended) {
    if (Session* session = find(id)) session->on_ended();
  }
  std::vector<SessionId> ending = pong.ending;
  std::sort(ending.begin(), ending.end());
  for (const SessionId id : ping.mapped().sessions) {
    Session* session = find(id);
    if (session == nullptr) continue;
    session->trail().on_dated(pong.logged_at.value, ping.mapped().sent, now);
    if (!std::binary_search(ending.begin(), ending.end(), id)) session->on_renewed(ping.mapped().sent);
  }
}

Session* Core::find(SessionId id) {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

Session* Core::find(uint64_t nonce) {
  const auto found = sessions_.find(nonce);
  return found == sessions_.end() ? nullptr : found->second.get();
}

void Core::keep_connected(Instant now) {
  // The silence may be the callbacks' doing, so the agent is judged only after the link's turn.
  if (options_.agents.size() > 1 && connection_ && now - kAgentPatience >= unheard_since_ &&
      now >= link_turn_ends(now)) {
    transport_.close(connection_);
    disconnect(now);
  }
  if (!connection_ && now >= dial_at_) {
    connection_ = transport_.dial(options_.agents[agent_]);
    expect_to_hear(now);  // A frozen agent's socket still accepts.
  }
}

void Core::disconnect(Instant now) {
  connection_ = {};
  connected_ = false;
  unheard_since_ = kNever;
  resends_to_echo_ = 0;
  copies_.reset({});
  agent_ = (agent_ + 1) % options_.agents.size();
  dial_at_ = now + dial_backoff_.next(random_);
}

void Core::resend_everything(Instant now) {
  // The new way may be through an agent that would drop a deadline.
  leader_clock_ = {};
  stamped_at_ = kNever;
  pings_.clear();
  ping_at_ = now;
  pings_in_step_ = true;
  for (const auto& [nonce, session] : sessions_) session->on_lost();
}

void Core::ping(Instant now) {
  // A failover has every client ping at once. They must not go on doing so each second.
  const auto jitter = std::exchange(pings_in_step_, false) ? random_() % (kPingPeriod / kPingGrid) : 0;
  ping_at_ = now - now.time_since_epoch() % kPingGrid + kPingPeriod - static_cast<int>(jitter) * kPingGrid;
  std::erase_if(pings_, [now](const auto& each) {
    return each.second.sent + (each.second.visits.empty() ? kSessionLease : usage::Trail::kLongestPatience) <
           now;
  });
  if (usage::Wills* wills = host_.wills()) wills->on_tick();
  for (const auto& [nonce, session] : sessions_) session->trail().on_tick(now);
  if (!connected_) return;

  std::vector<wire::Ping> batches = pings_of_notes(now);
  bool has_room = batches.size() == 1 && codec::size_of(batches.back().visits.value) <= kVisitBytesInRenewal;
  for (const auto& [nonce, session] : sessions_) {
    if (!session->wants_renewal()) continue;
    if (!has_room) batches.push_back(new_ping(now));
    batches.back().sessions.push_back(session->credentials());
    session->add_label_to(batches.back());
    has_room = batches.back().sessions.size() < wire::kMaxSessionsInPing;
  }
  for (wire::Ping& batch : batches) {
    SentPing& sent = pings_.at(batch.tag);
    for (const wire::Credentials& session : batch.sessions) sent.sessions.push_back(session.id);
    send(std::move(batch));
    expect_to_hear(now);
  }
  if (const uint64_t hits = copies_.take_hits(); hits > 0) send(wire::CopyHits{hits});
  report_usage(now);
  if (sessions_.empty()) unheard_since_ = kNever;
}

wire::Ping Core::new_ping(Instant now) {
  pings_[++last_ping_] = {.sent = now};
  return {.tag = last_ping_, .takes_signals = {takes_signals()}};
}

std::vector<wire::Ping> Core::pings_of_notes(Instant now) {
  std::vector<wire::Ping> pings;
  size_t bytes = 0;  // In the last.
  for (const auto& [nonce, session] : sessions_) {
    wire::Visits visits;
    const uint64_t last_visit = session->trail().send(now, /*is_last=*/false, visits);
    if (last_visit == 0) continue;
    if (pings.empty() || bytes > kVisitBytesInPing) {
      pings.push_back(new_ping(now));
      bytes = 0;
    }
    pings_[last_ping_].visits.emplace_back(session->id(), last_visit);
    for (std::string& visit : visits.encoded)
      bytes += pings.back().visits.value.encoded.emplace_back(std::move(visit)).size();
  }
  return pings;
}

void Core::report_usage(Instant now, Session* only) {
  constexpr size_t kMostRows = 4096;
  wire::Usage usage;
  if (only != nullptr) {
    only->report_usage(now, usage);
  } else {
    for (const auto& [nonce, session] : sessions_) {
      session->report_usage(now, usage);
      if (usage.sessions.size() + usage.globals.size() >= kMostRows) send(std::exchange(usage, {}));
    }
  }
  usage.waits = std::exchange(waits_, {}).packed();
  if (!usage.sessions.empty() || !usage.waits.empty()) send(std::move(usage));
}

// Out of turn, since any number of sessions may be waiting to run.
void Core::report_doubts(Instant now) {
  if (now < doubt_at_) return;
  doubt_at_ = kNever;
  for (const auto& [nonce, session] : sessions_) {
    if (session->report_doubt(now)) return expect_doubt(now);
  }
}

void Core::run_sessions(Instant now) {
  for (; !timers_.empty() && timers_.top().first <= now; timers_.pop()) {
    if (Session* session = find(timers_.top().second)) session->on_timer(now);
  }
  if (!congested_.empty() && (!connected_ || transport_.backlog(connection_) < kMaxBacklog)) {
    for (const uint64_t nonce : std::exchange(congested_, {})) {
      if (Session* session = find(nonce)) session->on_uncongested();
    }
  }

  running_.clear();
  running_.swap(runnable_);
  for (auto next = running_.begin(); next != running_.end(); ++next) {
    if (next != running_.begin() && turn_is_over()) {
      runnable_.insert(runnable_.begin(), next, running_.end());
      return;
    }
    Session* session = *next;
    session->run();
    if (session->finished()) {
      // One that ends without a close has this one try.
      if (wire::Ping last; connected_ && session->trail().send(now, /*is_last=*/true, last.visits.value) != 0)
        send(std::move(last));
      if (find(session->id()) == session) by_id_.erase(session->id());
      sessions_.erase(session->nonce());
    }
  }
}

Instant Core::next_deadline(Instant now) const {
  if (!runnable_.empty()) return now;
  Instant next = timers_.empty() ? kNever : timers_.top().first;
  if (!congested_.empty()) next = std::min(next, now + kCongestionPause);
  if (options_.agents.size() > 1 && unheard_since_ != kNever) {
    next = std::min(next, unheard_since_ + kAgentPatience);
  }
  return next;
}

}  // namespace larch::client
