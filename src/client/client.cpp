#include "client/client.h"

#include <fmt/core.h>

#include "base/check.h"
#include "client/session_link.h"
#include "client/transaction/block.h"

namespace larch {

using client::Driver;

namespace {

void check_room_for(const client::Session& queue, const Call& call) {
  const auto* command = std::get_if<Command>(&call);
  command != nullptr ? queue.check_room_for(*command) : queue.check_room(1);
}

}  // namespace

Result or_throw(Result result) {
  if (!result.ok()) throw Error(result.status, result.value.value_or(std::string(name_of(result.status))));
  return result;
}

Client::Client(ClientOptions options) {
  const client::CancelsHeld uncancelled;
  connection_ = std::make_shared<Connection>(std::move(options));
}

Session Client::start_session(SessionOptions options) {
  const client::CancelsHeld uncancelled;
  return Session(SessionLink::for_program(std::make_shared<SessionLink>(connection_, std::move(options))));
}

Session Client::open(SessionOptions options) {
  Session session = start_session(std::move(options));
  SessionLink& link = *session.link_;
  Driver::Guard guard = link.driver().guard();
  or_throw(link.await(guard, [&](Callback done) { link.handle().await_turn(std::move(done)); }));
  return session;
}

bool Client::is_closing_sessions() const {
  const Driver::Guard guard = connection_->driver().guard();
  return connection_->driver().core().is_closing_sessions();
}

Result Session::read(Read read) {
  if (std::optional<Result> cached = try_read(read)) return std::move(*cached);
  Driver::Guard guard = link_->driver().guard();
  return link_->await(guard, [&](Callback done) { begin(std::move(read), std::move(done)); });
}

std::optional<Result> Session::try_read(const Read& read) {
  if (!block_) return link_->queue().read_unguarded(read);
  const Driver::Guard guard = link_->driver().guard();
  return answer_at_once(read);
}

client::Progress Session::progress() const { return link_->driver().core().progress(); }

void Session::set_following(bool follows) {
  const Driver::Guard guard = link_->driver().guard();
  link_->driver().core().set_following(follows);
}

void Session::ask_for_news(const client::Floor& floor) {
  const Driver::Guard guard = link_->driver().guard();
  link_->driver().core().ask_for_news(floor);
  link_->driver().hurry();
}

std::optional<Result> Session::try_read(const Read& read, const client::Floor& floor) {
  return link_->queue().read_unguarded(read, &floor);
}

Ticket Session::start(Read read, const client::Floor& floor) {
  LARCH_CHECK(!block_);
  Ticket ticket(link_->driver(), link_->queue(), link_->shared_from_this());
  const Driver::Guard guard = link_->driver().guard();
  const uint64_t before = link_->queue().last_serial();
  link_->queue().add(std::move(read), ticket.completion(), {.floor = floor});
  ticket.set_receipt(link_->receipt(before));
  return ticket;
}

LogPoint Session::restamp(const Provenance& provenance) {
  if (const LogPoint point = link_->queue().restamp_unguarded(provenance)) return point;
  const Driver::Guard guard = link_->driver().guard();
  return link_->handle().restamp(provenance);
}

void Session::count(wire::RunCount count) {
  const Driver::Guard guard = link_->driver().guard();
  link_->driver().core().count(std::move(count));
}

void Session::count_answer(Duration took) {
  const Driver::Guard guard = link_->driver().guard();
  link_->driver().core().count(usage::Wait::answer, took);
}

void Session::set_label(const std::string& label) {
  const Driver::Guard guard = link_->driver().guard();
  link_->handle().set_label(label);
}

void Session::hurry_counts() {
  const Driver::Guard guard = link_->driver().guard();
  link_->driver().core().hurry_counts();
}

void Session::keep_turn_until(Instant end) {
  const Driver::Guard guard = link_->driver().guard();
  link_->queue().keep_turn_until(end);
  link_->driver().hurry();
}

bool Session::holds_all(const std::vector<Key>& names) const {
  const Driver::Guard guard = link_->driver().guard();
  return std::ranges::all_of(
      names, [this](const Key& name) { return link_->queue().count_of(name, LockMode::exclusive) > 0; });
}

bool Session::wants_routine() const { return link_->meter().wants_routine(); }

void Session::set_routine(std::string_view name) {
  const Driver::Guard guard = link_->driver().guard();
  link_->meter().set_routine(name);
}

bool Session::is_limited() const { return link_->driver().core().is_limited(); }

Duration Session::in_recalls() const { return link_->driver().core().in_recalls(); }
bool Session::is_busy(const Key& counter) const {
  return link_->driver().core().busy_counters().has(counter);
}
uint32_t Session::grain() const { return link_->driver().core().grain(); }
Duration Session::quickest_trip() const { return link_->driver().core().quickest_trip(); }
Instant Session::stamped_at() const { return link_->driver().core().stamped_at(); }

bool Session::foresees_refusal(const Command& command) const {
  const Driver::Guard guard = link_->driver().guard();
  return link_->driver().core().foresees_refusal(command);
}

bool Session::foresees_refusal(const Read& read) const {
  const Driver::Guard guard = link_->driver().guard();
  return link_->driver().core().foresees_refusal(read);
}

Key Session::edge_of(const Query& query) const {
  if (!is_limited()) return {};
  const Driver::Guard guard = link_->driver().guard();
  return link_->handle().edge_of(query);
}

Result Session::execute(Command command) {
  Driver::Guard guard = link_->driver().guard();
  if (std::optional<Result> result = answer_at_once(command)) return std::move(*result);
  return link_->await(guard, [&](Callback done) {
    if (block_) return void(begin(std::move(command), std::move(done)));
    link_->handle().execute(std::move(command), std::move(done));
  });
}

std::optional<Result> Session::try_execute(Command& command) {
  link_->driver().origin().check();
  if (!block_ && !client::Session::may_answer_at_once(command, scope_ ? Deferral::yes : Deferral::no))
    return std::nullopt;
  const Driver::Guard guard = link_->driver().guard();
  return answer_at_once(command);
}

Session Session::deferring() const {
  Session handle = *this;
  handle.scope_ = std::make_shared<client::MissedWrites>();
  return handle;
}

void Session::barrier() {
  refuse_barrier_in_block();
  Driver::Guard guard = link_->driver().guard();
  or_throw(link_->await(guard, [&](Callback done) { link_->queue().barrier(scope_, std::move(done)); }));
}

Ticket Session::start_barrier() {
  refuse_barrier_in_block();
  Ticket ticket(link_->driver(), link_->queue(), link_->shared_from_this());
  const Driver::Guard guard = link_->driver().guard();
  link_->queue().barrier(scope_, ticket.completion());
  ticket.set_receipt(link_->receipt());
  return ticket;
}

DeferredState Session::deferred_state() const {
  const Driver::Guard guard = link_->driver().guard();
  return link_->handle().deferred_state();
}

void Session::deferred(const std::function<void(Session&)>& work) {
  refuse_barrier_in_block();
  Session handle = deferring();
  work(handle);
  handle.barrier();
}

std::vector<Result> Session::pipeline(std::vector<Call> calls) {
  Driver& driver = link_->driver();
  Driver::Guard guard = driver.guard();
  link_->queue().check_room(calls.size());
  std::vector<Result> results(calls.size());
  Driver::Waiter waiter(calls.size());
  const auto collect = [&](size_t position, Result result) {
    results[position] = std::move(result);
    driver.answer(waiter);
  };
  std::vector<client::Receipt> receipts(calls.size());
  for (size_t i = 0; i < calls.size(); ++i)
    receipts[i] = begin(std::move(calls[i]), [&collect, i](Result result) { collect(i, std::move(result)); });
  driver.wait(guard, waiter);
  for (size_t i = 0; i < results.size(); ++i) {
    if (!results[i].ok()) link_->queue().hear(receipts[i], results[i].status);
  }
  return results;
}

void Session::submit(Call call, Callback done) {
  const auto receipt = std::make_shared<client::Receipt>();
  const Driver::Guard guard = link_->driver().guard();
  check_room_for(link_->queue(), call);
  const auto* command = std::get_if<Command>(&call);
  client::Completions& completions = link_->driver().completions();
  if (completions.waiting() >= kMaxQueuedCalls && (command == nullptr || !frees_locks(*command)))
    throw Error(Status::limit, fmt::format("{} results may wait for their callbacks", kMaxQueuedCalls));
  completions.start();
  const bool listens = done != nullptr;
  Callback deferred = link_->driver().deferred(
      [link = link_->shared_from_this(), receipt, done = std::move(done),
       holder = client::current_holder().id](Result result) mutable {
        const client::ActingFor submitter({holder});
        if (done && !result.ok()) {
          const Driver::Guard held = link->driver().guard();
          link->queue().hear(*receipt, result.status);
        } else if (done && result.flag) {
          const Driver::Guard held = link->driver().guard();
          if (receipt->is_own) link->queue().hear_warning(receipt->serial);
        }
        // First, so that a program that ends on this result waits for the client's thread.
        link.reset();
        if (done) done(std::move(result));
      },
      link_->queue());
  if (!block_ || !listens) {
    *receipt = begin(std::move(call), std::move(deferred), listens ? receipt : nullptr);
    return;
  }
  // A block answers many calls by itself, ahead of earlier ones. Their callbacks wait for a turn.
  const auto is_queued = std::make_shared<bool>(false);
  Callback in_turn = [&queue = link_->queue(), is_queued,
                      deferred = std::move(deferred)](Result result) mutable {
    if (*is_queued) return deferred(std::move(result));
    queue.add(client::Session::Turn{},
              [deferred = std::exchange(deferred, nullptr),
               result = std::move(result)](const Result& /*turn*/) mutable { deferred(std::move(result)); },
              {.stands_alone = true});
  };
  *receipt = begin(std::move(call), std::move(in_turn), receipt);
  *is_queued = true;
}

Ticket Session::start(Call call) {
  Ticket ticket(link_->driver(), link_->queue(), link_->shared_from_this());
  const Driver::Guard guard = link_->driver().guard();
  check_room_for(link_->queue(), call);
  ticket.set_receipt(begin(std::move(call), ticket.completion(), ticket.life()));
  return ticket;
}

Ticket Session::give_back(Unlock unlock, uint64_t call) {
  Ticket ticket(link_->driver(), link_->queue(), link_->shared_from_this());
  const Driver::Guard guard = link_->driver().guard();
  const uint64_t before = link_->queue().last_serial();
  Command command = std::move(unlock);
  if (block_) {
    block_->give_back(std::get<Unlock>(std::move(command)), ticket.completion(), call);
  } else if (std::optional<Result> result = answer_at_once(command)) {
    ticket.completion()(std::move(*result));
  } else {
    link_->queue().add(std::move(command), ticket.completion(), {.scope = scope_, .stands_alone = true});
  }
  ticket.set_receipt(link_->receipt(before, scope_));
  return ticket;
}

void Session::cancel_lock() {
  const Driver::Guard guard = link_->driver().guard();
  link_->handle().cancel_lock();
}

void Session::cancel_lock(uint64_t call) {
  const Driver::Guard guard = link_->driver().guard();
  link_->queue().cancel_lock(call);
}

void Session::drop_lock(uint64_t call) {
  const Driver::Guard guard = link_->driver().guard();
  link_->queue().drop_lock(call);
  link_->driver().hurry();
}

bool Session::bind_to_scope(const Unlock& grant) {
  const Driver::Guard guard = link_->driver().guard();
  return link_->queue().bind_to_scope(grant);
}

void Session::close() {
  Result result = Session(link_).execute(CloseSession{});
  if (result.status != Status::expired) or_throw(std::move(result));
  if (has_deferred()) barrier();
}

void Session::abandon() {
  const Driver::Guard guard = link_->driver().guard();
  link_->handle().abandon_with_callbacks();
}

std::string Session::cluster() const {
  const Driver::Guard guard = link_->driver().guard();
  return link_->handle().cluster();
}

SessionId Session::id() const {
  const Driver::Guard guard = link_->driver().guard();
  return link_->handle().id();
}

Instant Session::sure_until() const {
  const Driver::Guard guard = link_->driver().guard();
  return link_->queue().sure_until();
}

SessionState Session::state() const {
  const Driver::Guard guard = link_->driver().guard();
  return link_->handle().state();
}

}  // namespace larch
