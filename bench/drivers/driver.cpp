#include "driver.h"

#include <deque>
#include <map>

namespace larch::peers {
namespace {

// A wait with a time limit is for a person, so it need not be polled often.
constexpr Duration kTimedRetry = 20ms;
constexpr Duration kUntimedRetry = 200us;

// Carries out its calls one at a time.
class PeerSession : public AsyncSession {
 public:
  explicit PeerSession(Driver& driver) : driver_(driver), server_(serve()) { server_.start(); }

  void read(Read read, Callback done) override { enqueue(answer(std::move(read)), std::move(done)); }
  std::optional<Result> try_read(const Read& /*read*/) override { return {}; }
  void execute(Command command, Callback done) override {
    enqueue(apply(std::move(command)), std::move(done));
  }
  std::optional<Result> try_execute(Command& command, Deferral deferral) override {
    auto* update = std::get_if<Update>(&command);
    if (deferral == Deferral::no || update == nullptr || !std::holds_alternative<Set>(*update))
      return std::nullopt;
    deferred_.push_back(std::move(*update));
    return Result{};
  }
  void barrier(Callback done) override { enqueue(flush(), std::move(done)); }
  DeferredState deferred_state() const override {
    return deferred_.empty() ? DeferredState::acknowledged : DeferredState::unfinished;
  }
  void cancel_lock() override { throw std::logic_error("the peers' drivers can't cancel a lock"); }
  // Only after a wrong answer. The locks stay held, and the run fails in any case.
  void abandon() override { held_.clear(); }
  SessionId id() const override { return {}; }
  SessionState state() const override { return SessionState::live; }

 private:
  struct Call {
    Task<Result> work;
    Callback done;
  };

  void enqueue(Task<Result> work, Callback done) {
    calls_.push_back({std::move(work), std::move(done)});
    if (calls_.size() == 1) woken_.fulfil(true);
  }

  Task<> serve() {
    for (;; woken_ = {}) {
      co_await woken_;
      for (; !calls_.empty(); calls_.pop_front()) {
        std::optional<Result> result;
        try {
          Task<Result> work = std::move(calls_.front().work);
          result = co_await work;
        } catch (...) {
          driver_.loop().post([error = std::current_exception()] { std::rethrow_exception(error); });
        }
        if (!result) co_return;
        driver_.answer(std::move(calls_.front().done), *std::move(result));
      }
    }
  }

  Task<Result> flush() {
    Result result;
    if (!deferred_.empty()) result.value = co_await driver_.pipeline(std::exchange(deferred_, {}));
    co_return result;
  }

  Task<Result> answer(Read read) {
    co_await flush();
    Result result;
    if (auto* get = std::get_if<Get>(&read)) {
      result.value = co_await driver_.get(std::move(get->key));
    } else if (auto* data = std::get_if<Data>(&read)) {
      result.number = co_await driver_.data(std::move(data->key));
    } else {
      result.key = co_await driver_.order(std::get<Order>(std::move(read)));
    }
    co_return result;
  }

  Task<Result> apply(Command command) {
    const auto* last = std::get_if<Update>(&command);
    if (!deferred_.empty() && last != nullptr && std::holds_alternative<Increment>(*last)) {
      deferred_.push_back(*last);
      co_return co_await flush();
    }
    co_await flush();
    Result result;
    if (auto* update = std::get_if<Update>(&command)) {
      if (auto* set = std::get_if<Set>(update)) {
        co_await driver_.set(std::move(set->key), std::move(set->value));
      } else if (auto* increment = std::get_if<Increment>(update)) {
        result.value = co_await driver_.increment(std::move(increment->key));
      } else {
        co_await driver_.kill(std::get<Kill>(*update).key);
      }
    } else if (auto* atomic = std::get_if<Atomic>(&command)) {
      co_await driver_.load(std::move(atomic->updates));
    } else if (auto* lock = std::get_if<Lock>(&command)) {
      Driver::Release release = co_await driver_.lock(lock->names.at(0), lock->timeout);
      if (release) held_[lock->names[0]] = std::move(release);
      if (!held_.contains(lock->names[0])) result.status = Status::lock_timeout;
    } else if (auto* unlock = std::get_if<Unlock>(&command)) {
      co_await held_.at(unlock->names.at(0))();
      held_.erase(unlock->names[0]);
    } else if (!std::holds_alternative<CloseSession>(command)) {
      throw std::logic_error("the peers' drivers lack that command");
    }
    co_return result;
  }

  Driver& driver_;
  std::deque<Call> calls_;  // The first is under way.
  std::vector<Update> deferred_;
  std::map<Key, Driver::Release> held_;
  Pending<bool> woken_;
  Task<> server_;
};

}  // namespace

std::unique_ptr<AsyncSession> Driver::open() { return std::make_unique<PeerSession>(*this); }

Instant Driver::poll(Instant /*now*/) {
  while (!answers_.empty()) {
    for (auto& [done, result] : std::exchange(answers_, {})) done(std::move(result));
  }
  return kNever;
}

Task<std::string> Driver::pipeline(std::vector<Update> updates) {
  std::string sum;
  size_t left = updates.size();
  const Pending<bool> all_done;
  // The last task is still running when it ends, so the loop tells of that.
  const auto send = [&](Update update) -> Task<> {
    try {
      if (auto* write = std::get_if<Set>(&update)) {
        co_await set(std::move(write->key), std::move(write->value));
      } else {
        sum = co_await increment(key_of(update));
      }
    } catch (...) {
      loop_.post([error = std::current_exception()] { std::rethrow_exception(error); });
    }
    if (--left == 0) loop_.post([all_done] { all_done.fulfil(true); });
  };
  std::deque<Task<>> tasks;
  for (Update& update : updates) tasks.emplace_back(send(std::move(update))).start();
  co_await all_done;
  co_return sum;
}

Task<bool> Driver::keep_trying(std::optional<Duration> timeout, std::function<Task<bool>()> attempt) {
  const Instant deadline = timeout ? BootClock::now() + *timeout : kNever;
  for (;;) {
    const bool succeeded = co_await attempt();
    if (succeeded || BootClock::now() >= deadline) co_return succeeded;
    const Pending<bool> later;
    loop_.after(timeout ? kTimedRetry : kUntimedRetry, [later] { later.fulfil(true); });
    co_await later;
  }
}

Task<uint64_t> OrderedDriver::data(Key key) {
  const std::vector<std::string> keys = co_await first_keys(Span::subtree(key), 2);
  if (keys.empty()) co_return 0;
  co_return (keys.front() == key.bytes ? 1 : 0) + (keys.back() == key.bytes ? 0 : 10);
}

Task<Key> OrderedDriver::order(Order order) {
  const Key parent = order.key.parent();
  Span span{Span::node(parent).end, Span::subtree(parent).end};
  if (!order.key.last_subscript().empty()) {
    if (order.reverse) {
      span.end = order.key.bytes;
    } else {
      span.begin = Span::subtree(order.key).end;
    }
  }
  Task<std::vector<std::string>> search = order.reverse ? last_key(span) : first_keys(span, 1);
  const std::vector<std::string> keys = co_await search;
  Key sibling;
  if (!keys.empty()) sibling.bytes = keys[0].substr(0, keys[0].find('\0', parent.bytes.size()) + 1);
  co_return sibling;
}

}  // namespace larch::peers
