#include "client/client.h"

#include <algorithm>
#include <thread>

#include "client/loop/driver.h"
#include "client/loop/undisturbed.h"
#include "client/transaction/atomic_block.h"
#include "client/walk.h"

namespace larch {

using client::Driver;
using client::leak;

namespace {

void check_room_for(const client::Session& queue, const Call& call) {
  const auto* command = std::get_if<Command>(&call);
  command != nullptr ? queue.check_room_for(*command) : queue.check_room(1);
}

}  // namespace

// Keeps the client's thread running for as long as anything may use it.
class Connection {
 public:
  explicit Connection(ClientOptions options) : driver_(std::make_shared<Driver>(std::move(options))) {
    // The thread inherits the mask, so that the program's signals go to the program's own threads.
    const client::SignalsHeld held;
    thread_ = std::thread([driver = driver_] { driver->serve(); });
  }
  ~Connection() {
    if (driver_->inherited()) {
      leak(driver_);
      leak(thread_);
      return;
    }
    const client::CancelsHeld uncancelled;  // Unwinding from a destructor would end the process.
    driver_->stop();
    if (thread_.get_id() == std::this_thread::get_id()) {
      thread_.detach();  // A callback let go of the last session.
    } else {
      thread_.join();
    }
    driver_.reset();
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  Driver& driver() { return *driver_; }

 private:
  std::shared_ptr<Driver> driver_;
  std::thread thread_;
};

// What the copies of a Session share. It must not be let go while the driver's guard is held.
class SessionLink : public std::enable_shared_from_this<SessionLink> {
 public:
  SessionLink(std::shared_ptr<Connection> connection, SessionOptions options)
      : connection_(std::move(connection)) {
    // The session calls neither once its handle is gone.
    if (options.is_alive) {
      is_alive_ = std::make_unique<std::function<bool()>>(std::move(options.is_alive));
      options.is_alive = std::ref(*is_alive_);
    }
    if (options.on_state) {
      on_state_ = std::make_shared<std::function<void(SessionState)>>(std::move(options.on_state));
      options.on_state = [this](SessionState state) {
        // A grant that waited behind a slow callback must not be told before the doubt of its lease.
        driver().defer([report = on_state_, state] { (*report)(state); },
                       /*urgent=*/state != SessionState::closed);
      };
    }
    const Driver::Guard guard = driver().guard();
    handle_ = driver().core().open(std::move(options));
    driver().hurry();
  }
  ~SessionLink() {
    if (driver().inherited()) {
      leak(handle_);
      leak(on_state_);
      leak(is_alive_);
      return;
    }
    const client::CancelsHeld uncancelled;
    const Driver::Guard guard = driver().guard();
    handle_.reset();
    driver().hurry();
  }
  SessionLink(const SessionLink&) = delete;
  SessionLink& operator=(const SessionLink&) = delete;

  // The program's share, whose end closes the session. A call that only awaits its result holds
  // shared_from_this() instead.
  static std::shared_ptr<SessionLink> for_program(const std::shared_ptr<SessionLink>& link) {
    return {link.get(), [kept = link](SessionLink* /*same*/) mutable {
              if (kept.use_count() > 1) kept->let_go();
              kept.reset();
            }};
  }

  Driver& driver() { return connection_->driver(); }
  client::SessionHandle& handle() { return *handle_; }
  client::Session& queue() { return handle_->queue(); }

  // For what has been done since the queue's last serial was `before`.
  client::Receipt receipt(uint64_t before, client::DeferredScope scope = {}) {
    return {queue().last_serial(), queue().last_serial() != before, std::move(scope)};
  }
  client::Receipt receipt() { return receipt(queue().last_serial()); }

  // Hands `start` a callback, and waits for its result.
  template <class Start>
  Result await(Driver::Guard& guard, const Start& start) {
    struct Pending {
      Driver::Waiter waiter;
      Result result;
    } pending;
    driver().check_may_block();
    start([this, &pending](Result result) {
      pending.result = std::move(result);
      driver().answer(pending.waiter);
    });
    const client::Receipt made = receipt();
    driver().wait(guard, pending.waiter);
    if (!pending.result.ok()) queue().hear(made, pending.result.status, true);
    return std::move(pending.result);
  }

 private:
  void let_go() {
    if (driver().inherited()) return;
    const client::CancelsHeld uncancelled;
    const Driver::Guard guard = driver().guard();
    queue().let_go();
    driver().hurry();
  }

  std::shared_ptr<Connection> connection_;
  // Kept out of the core, which would destroy their captures under the guard.
  std::shared_ptr<std::function<void(SessionState)>> on_state_;
  std::unique_ptr<std::function<bool()>> is_alive_;
  std::unique_ptr<client::SessionHandle> handle_;
};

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

void Session::check_may_block() const {
  const Driver::Guard guard = link_->driver().guard();
  link_->driver().check_may_block();
}

std::optional<Result> Session::answer_at_once(const Read& read) {
  if (block_) return std::nullopt;
  return link_->handle().try_read(read);
}

std::optional<Result> Session::answer_at_once(Command& command) {
  if (block_) return block_->write(std::move(command));
  const bool was_sending = link_->driver().core().has_batches();
  std::optional<Result> result =
      link_->queue().try_execute(command, scope_ ? Deferral::yes : Deferral::no, scope_);
  if (!was_sending && link_->driver().core().has_batches()) link_->driver().hurry();
  return result;
}

client::Receipt Session::begin(Call call, Callback done, std::optional<std::weak_ptr<const void>> ticket) {
  client::Session& queue = link_->queue();
  const uint64_t before = queue.last_serial();
  if (auto* read = std::get_if<Read>(&call)) {
    if (block_) {
      block_->read(std::move(*read), std::move(done));
    } else {
      link_->handle().read(std::move(*read), std::move(done));
    }
  } else if (std::optional<Result> result = answer_at_once(std::get<Command>(call))) {
    done(std::move(*result));
  } else {
    queue.add(std::get<Command>(std::move(call)), std::move(done), {scope_, std::move(ticket)});
  }
  return link_->receipt(before, scope_);
}

Result Session::read(Read read) {
  Driver::Guard guard = link_->driver().guard();
  if (std::optional<Result> cached = answer_at_once(read)) return std::move(*cached);
  return link_->await(guard, [&](Callback done) { begin(std::move(read), std::move(done)); });
}

std::optional<Result> Session::try_read(const Read& read) {
  const Driver::Guard guard = link_->driver().guard();
  return answer_at_once(read);
}

Result Session::execute(Command command) {
  Driver::Guard guard = link_->driver().guard();
  link_->driver().check_may_block();
  if (std::optional<Result> result = answer_at_once(command)) return std::move(*result);
  return link_->await(guard,
                      [&](Callback done) { link_->handle().execute(std::move(command), std::move(done)); });
}

std::optional<Result> Session::try_execute(Command& command) {
  const Driver::Guard guard = link_->driver().guard();
  return answer_at_once(command);
}

Result Session::refuse_write(const Error& error) {
  const Driver::Guard guard = link_->driver().guard();
  return block_ ? block_->refuse(error) : Result::failure(error.status(), error.what());
}

Session Session::deferring(const std::vector<std::string>& /*passing_reads*/) const {
  Session handle = *this;
  handle.scope_ = std::make_shared<client::MissedWrites>();
  return handle;
}

void Session::barrier() {
  Driver::Guard guard = link_->driver().guard();
  or_throw(link_->await(guard, [&](Callback done) { link_->queue().barrier(scope_, std::move(done)); }));
}

Ticket Session::start_barrier() {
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

void Session::deferred(const std::function<void(Session&)>& work,
                       const std::vector<std::string>& /*passing_reads*/) {
  check_may_block();
  Session handle = deferring();
  work(handle);
  handle.barrier();
}

Session Session::atomic_block() {
  const Driver::Guard guard = link_->driver().guard();
  if (block_) return *this;
  Session handle(link_);
  handle.block_ = std::make_shared<AtomicBlock>(link_->handle());
  return handle;
}

Ticket Session::start_commit() {
  Ticket ticket(link_->driver(), link_->queue(), link_->shared_from_this());
  const Driver::Guard guard = link_->driver().guard();
  if (!block_) throw Error(Status::invalid, "only an atomic block can be committed");
  link_->queue().check_room(1);
  block_->commit(ticket.completion());
  ticket.set_receipt(link_->receipt());
  return ticket;
}

std::vector<Result> Session::pipeline(std::vector<Call> calls) {
  Driver& driver = link_->driver();
  Driver::Guard guard = driver.guard();
  driver.check_may_block();
  link_->queue().check_room(calls.size());
  std::vector<Result> results(calls.size());
  Driver::Waiter waiter{.unanswered = calls.size()};
  const auto collect = [&](size_t position, Result result) {
    results[position] = std::move(result);
    driver.answer(waiter);
  };
  std::vector<client::Receipt> receipts(calls.size());
  for (size_t i = 0; i < calls.size(); ++i)
    receipts[i] = begin(std::move(calls[i]), [&collect, i](Result result) { collect(i, std::move(result)); });
  driver.wait(guard, waiter);
  for (size_t i = 0; i < results.size(); ++i) {
    if (!results[i].ok()) link_->queue().hear(receipts[i], results[i].status, true);
  }
  return results;
}

void Session::submit(Call call, Callback done) {
  const auto receipt = std::make_shared<client::Receipt>();
  const Driver::Guard guard = link_->driver().guard();
  check_room_for(link_->queue(), call);
  const bool listens = done != nullptr;
  Callback deferred = link_->driver().deferred(
      [link = link_->shared_from_this(), receipt, done = std::move(done)](Result result) mutable {
        if (done && !result.ok()) {
          const Driver::Guard held = link->driver().guard();
          link->queue().hear(*receipt, result.status, false);
        } else if (done && result.flag) {
          const Driver::Guard held = link->driver().guard();
          if (receipt->is_own) link->queue().hear_warning(receipt->serial);
        }
        // First, so that a program that ends on this result waits for the client's thread.
        link.reset();
        if (done) done(std::move(result));
      });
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

Ticket Session::give_back(Unlock unlock) {
  Ticket ticket(link_->driver(), link_->queue(), link_->shared_from_this());
  const Driver::Guard guard = link_->driver().guard();
  const uint64_t before = link_->queue().last_serial();
  Command command = std::move(unlock);
  if (std::optional<Result> result = answer_at_once(command)) {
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

void Session::close() {
  Result result = Session(link_).execute(CloseSession{});
  if (result.status != Status::expired) or_throw(std::move(result));
  if (has_deferred()) barrier();
}

void Session::abandon() {
  const Driver::Guard guard = link_->driver().guard();
  link_->handle().abandon_with_callbacks();
}

SessionId Session::id() const {
  const Driver::Guard guard = link_->driver().guard();
  return link_->handle().id();
}

SessionState Session::state() const {
  const Driver::Guard guard = link_->driver().guard();
  return link_->handle().state();
}

struct Walk::State {
  State(std::shared_ptr<SessionLink> session, const std::shared_ptr<AtomicBlock>& block, Page pages)
      : link(std::move(session)) {
    const Driver::Guard guard = link->driver().guard();
    walk = block ? std::make_unique<AsyncWalk>(block, std::move(pages))
                 : std::make_unique<AsyncWalk>(link->handle(), std::move(pages));
    opened = link->receipt();
  }
  ~State() {
    if (link->driver().inherited()) {
      leak(walk);
      return;
    }
    const Driver::Guard guard = link->driver().guard();
    walk.reset();
  }
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  std::shared_ptr<SessionLink> link;
  std::unique_ptr<AsyncWalk> walk;
  client::Receipt opened;
  bool more = true;
  Nodes page;
  std::optional<Nodes::Iterator> place;
};

Walk Session::walk(Page pages) {
  return Walk(std::make_shared<Walk::State>(link_, block_, std::move(pages)));
}

std::optional<Nodes> Walk::next_page() {
  SessionLink& link = *state_->link;
  while (state_->more) {
    Driver::Guard guard = link.driver().guard();
    Result page = or_throw(link.await(guard, [&](Callback done) { state_->walk->next(std::move(done)); }));
    state_->more = page.flag;
    if (page.flag) link.driver().hurry();  // Reads ahead while the caller works.
    if (!page.nodes.empty()) return std::move(page.nodes);
  }
  return std::nullopt;
}

const NodeView* Walk::next() {
  std::optional<Nodes::Iterator>& place = state_->place;
  if (!place || ++*place == Nodes::end()) {
    place.reset();
    std::optional<Nodes> page = next_page();
    if (!page) return nullptr;
    state_->page = std::move(*page);
    place = state_->page.begin();
  }
  return &**place;
}

Ticket Walk::start_next_page() {
  Ticket ticket(state_->link->driver(), state_->link->queue(), state_);
  const Driver::Guard guard = state_->link->driver().guard();
  state_->walk->next(ticket.completion());
  ticket.set_receipt(state_->opened);
  state_->link->driver().hurry();  // Reads ahead while the caller works.
  return ticket;
}

}  // namespace larch
