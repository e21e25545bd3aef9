#include "sim/m/client.h"

#include "base/check.h"
#include "sim/m/engine.h"

namespace larch::gtm {

using sim::engine;

namespace {

void count_wait_for(const Command& command) {
  sim::Mumps::Counts& counts = engine().counts;
  if (std::holds_alternative<Lock>(command))
    engine().lock_asked = std::min(engine().lock_asked, engine().host.now());
  if (asks_for_berth(command)) return void(++counts.berths);
  const bool ends_run = frees_locks(command) && engine().runs->is_open();
  ++(ends_run || std::holds_alternative<Commit>(command) ? counts.commits : counts.awaited);
}

std::optional<Result> perhaps_false(std::optional<Result> answer) {
  if (answer && engine().runs->is_open() && engine().timeline.random().one_in(engine().options.lie_odds))
    answer = {.provenance = {.is_guess = true}};
  return answer;
}

// An unleased answer need be true only as the program sees it, so check_program() judges it.
Callback checking(sim::Caller& caller, const Read& read, const Callback& done, bool has_floor) {
  sim::SimulatedEngine& own = engine();
  if (const auto* claim = std::get_if<Claim>(&read)) {
    own.counts.claims += codec::encode(*claim) != codec::encode(Claim{}) ? 1 : 0;
    return claim->unwritten.empty() ? done : caller.checking(read, done);
  }
  const Callback counting = [&own, done, began = own.timeline.now()](Result answer) {
    if (answer.provenance.is_guess) own.timeline.tally("guesses from agents");
    if (own.timeline.now() - began > 1ms) ++own.counts.slow_reads;
    done(std::move(answer));
  };
  return has_floor ? caller.checking_unleased(read, counting) : caller.checking(read, counting);
}

}  // namespace

Instant BootClock::now() { return engine().host.now(); }

struct Ticket::State {
  std::optional<Result> result;
  client::Receipt receipt;
  std::function<void()> notice;
  bool is_awaited = false;
};

std::optional<Result> Ticket::take(Duration patience) {
  state_->is_awaited = true;
  for (const Instant end = BootClock::now() + patience; !state_->result && BootClock::now() < end;)
    engine().wait_until(end);
  state_->is_awaited = false;
  if (const std::optional<Result>& result = state_->result; result && !result->ok()) {
    caller_->queue().hear(state_->receipt, result->status);
  } else if (result && result->flag) {
    caller_->queue().hear_warning(call());
  }
  return state_->result;
}

void Ticket::notify_on_loop(std::function<void()> task) {
  LARCH_CHECK(!state_->notice);
  state_->result ? task() : void(state_->notice = std::move(task));
}

bool Ticket::notifies() const { return state_->notice != nullptr; }

uint64_t Ticket::call() const { return state_->receipt.is_own ? state_->receipt.serial : 0; }

Ticket Walk::start_next_page() { std::abort(); }  // NOLINT(readability-convert-member-functions-to-static)

std::optional<Result> Session::try_read(const Read& read) {
  std::optional<Result> answer = caller_->session().try_read(read);
  if (!answer) return answer;
  caller_->checking(read, [](const Result& /*checked*/) {})(*answer);
  return perhaps_false(std::move(answer));
}

std::optional<Result> Session::try_read(const Read& read, const client::Floor& floor) {
  std::optional<Result> answer = caller_->queue().try_read(read, &floor);
  if (answer) caller_->checking_unleased(read, [](const Result& /*checked*/) {})(*answer);
  return perhaps_false(std::move(answer));
}

std::optional<Result> Session::try_execute(Command& command) { return caller_->try_execute(command); }

Ticket Session::enqueue(larch::Call call, bool stands_alone, std::optional<client::Floor> floor) {
  Ticket ticket;
  ticket.caller_ = caller_;
  const auto state = ticket.state_ = std::make_shared<Ticket::State>();
  ++engine().unanswered;
  const Callback done = [&own = engine(), state](Result result) {
    const sim::SimulatedEngine::Scope scope(own);
    --own.unanswered;
    state->result = std::move(result);
    if (state->is_awaited) own.wake();
    if (state->notice) state->notice();
  };
  client::Session& queue = caller_->queue();
  const uint64_t before = queue.last_serial();
  if (const auto* read = std::get_if<Read>(&call)) {
    queue.add(*read, checking(*caller_, *read, done, floor.has_value()), {.floor = floor});
  } else if (auto& command = std::get<Command>(call); std::optional<Result> result = try_execute(command)) {
    done(*std::move(result));
  } else {
    count_wait_for(command);
    Callback checked = caller_->sending(command, engine().attempt_of(command, *caller_), done);
    queue.add(std::move(command), std::move(checked),
              {.ticket = stands_alone ? client::TicketLife() : state, .stands_alone = stands_alone});
  }
  state->receipt = {queue.last_serial(), queue.last_serial() != before};
  return ticket;
}

void Session::cancel_lock() { caller_->session().cancel_lock(); }
void Session::cancel_lock(uint64_t call) { caller_->queue().cancel_lock(call); }
void Session::keep_turn_until(Instant end) { caller_->queue().keep_turn_until(end); }
LogPoint Session::restamp(const Provenance& provenance) { return caller_->session().restamp(provenance); }
SessionState Session::state() const { return caller_->session().state(); }
Instant Session::sure_until() const { return caller_->queue().sure_until(); }
Key Session::edge_of(const Query& query) const { return caller_->session().edge_of(query); }

bool Session::holds_all(const std::vector<Key>& names) const {
  return std::ranges::all_of(
      names, [this](const Key& name) { return caller_->queue().count_of(name, LockMode::exclusive) > 0; });
}

// NOLINTBEGIN(readability-convert-member-functions-to-static): the library calls them on objects.
client::Progress Session::progress() const { return engine().core.progress(); }
void Session::set_following(bool follows) { engine().core.set_following(follows); }
void Session::ask_for_news(const client::Floor& floor) { engine().core.ask_for_news(floor); }
Duration Session::in_recalls() const { return engine().core.in_recalls(); }
bool Session::is_busy(const Key& counter) const { return engine().core.busy_counters().has(counter); }
uint32_t Session::grain() const { return engine().core.grain(); }
Duration Session::quickest_trip() const { return engine().core.quickest_trip(); }
Instant Session::stamped_at() const { return engine().core.stamped_at(); }
bool Session::is_limited() const { return engine().core.is_limited(); }
bool Session::foresees_refusal(const Command& command) const {
  return engine().core.foresees_refusal(command);
}
bool Session::foresees_refusal(const Read& read) const { return engine().core.foresees_refusal(read); }

void Session::count(wire::RunCount count) {
  engine().timeline.tally("tries of M: " + count.outcome);
  if (count.cause == "lock") engine().timeline.tally("runs that ended before a call");
  engine().timeline.trace("a try is {}, at {} {}", count.outcome, count.cause, count.global);
  engine().core.count(std::move(count));
}

Session Client::start_session(SessionOptions options) {
  sim::SimulatedEngine& own = engine();
  auto caller =
      std::make_shared<sim::Caller>(own.timeline, own.history, own.core, own.host.name(), std::move(options));
  if (!own.caller) {
    own.caller = caller;
    own.trace.diary = &caller->diary();
  }
  return Session(caller);
}
// NOLINTEND(readability-convert-member-functions-to-static)

}  // namespace larch::gtm
