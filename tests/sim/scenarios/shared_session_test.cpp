// Random tasks that share two sessions, held to what a session for each would give them.
#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class SharedSession : public Scenario {
 protected:
  struct Hold {
    Lock lock;
    bool is_scope = false;
  };
  struct Sharer {
    client::HolderId id;
    Caller& caller;
    std::vector<Hold> holds;
    int steps_left = 60;
  };

  void play(const std::function<void()>& meanwhile = [] {}) {
    begin();
    const std::array sessions{&open(0), &open(1)};
    for (uint64_t id = 1; id <= 10; ++id) step(sharers_.emplace_back(Sharer{{id}, *sessions.at(id % 3 / 2)}));
    meanwhile();
    const auto has_ended = [](const Sharer& each) { return each.steps_left < 0; };
    ASSERT_TRUE(run_until([&] { return std::ranges::all_of(sharers_, has_ended); }, 300s)) << "a task hangs";
    EXPECT_TRUE(call(open(0), lock_now(Key::of("P"))).ok()) << "a lock was left behind";
    EXPECT_GT(grants_, 30);
    EXPECT_GT(strays_, 10);
  }

  Random& dice() { return timeline().random(); }

  // As the blocking client starts a call, with a ticket whose result is read a little later.
  void make(Sharer& sharer, Command command, bool is_scope, const Callback& then, bool is_blocked = true) {
    const client::ActingFor holder({sharer.id, true, is_scope, is_blocked});
    client::Session& queue = sharer.caller.queue();
    if (std::optional<Result> result = queue.try_execute(command, Deferral::no)) return then(*result);
    const auto receipt = std::make_shared<client::Receipt>();
    const bool stands_alone = is_scope && std::holds_alternative<Unlock>(command);
    const Callback done = [this, &queue, receipt, then](const Result& result) {
      timeline().after(dice().spread(10us, 5ms), [&queue, receipt, then, result] {
        if (!result.ok()) queue.hear(*receipt, result.status);
        then(result);
      });
    };
    queue.add(std::move(command), done, {.ticket = receipt, .stands_alone = stands_alone});
    *receipt = {queue.last_serial(), true};
  }

  // Goes on once the call has one of these ends. Only a pipeline's failure aborts other tasks' calls.
  Callback expecting(Sharer& sharer, std::vector<Status> ends) {
    if (pipelines_) ends.push_back(Status::aborted);
    return [this, &sharer, ends](const Result& result) {
      if (std::ranges::count(ends, result.status) == 0)
        timeline().fail("a call was {}", name_of(result.status));
      pause(sharer);
    };
  }
  void pause(Sharer& sharer) {
    timeline().after(dice().spread(100us, dice().one_in(40) ? 8s : 100ms), [this, &sharer] { step(sharer); });
  }

  void step(Sharer& sharer) {
    if (sharer.steps_left == 0 && sharer.holds.empty()) return void(--sharer.steps_left);
    if (sharer.steps_left == 0) return unlock(sharer);
    --sharer.steps_left;
    if (!sharer.holds.empty() && !dice().one_in(3)) return unlock(sharer);
    if (dice().one_in(4))
      return make(sharer, RestoreWarning{{Key::of("N")}}, false, expecting(sharer, {Status::ok}));
    pipelines_&& sharer.holds.empty() && dice().one_in(4) ? pipeline(sharer) : lock(sharer);
  }

  Lock any_lock(bool may_wait_for_ever) {
    Lock lock{.mode = dice().one_of({LockMode::exclusive, LockMode::shared}),
              .timeout = dice().one_of({0ms, 5ms, 50ms, 500ms})};
    for (size_t count = dice().one_in(5) ? 2 : 1; count > 0; --count) {
      lock.names.push_back(dice().one_in(12) ? Key::of("P") : Key::of("P", dice().between(1, 3)));
      if (dice().one_in(4)) lock.names.back() = lock.names.back().child(1);
    }
    if (may_wait_for_ever && dice().one_in(3)) lock.timeout.reset();
    return lock;
  }

  void check_grant(const Sharer& sharer, const Lock& lock) {
    const auto overlap = [](const Key& one, const Key& other) {
      return one.contains(other) || other.contains(one);
    };
    for (const Sharer& other : sharers_) {
      for (const Hold& hold : other.holds) {
        if (&other == &sharer || (lock.mode == LockMode::shared && hold.lock.mode == LockMode::shared))
          continue;
        if (std::ranges::find_first_of(lock.names, hold.lock.names, overlap) != lock.names.end())
          timeline().fail("two tasks hold conflicting locks");
      }
    }
  }

  void lock(Sharer& sharer) {
    const Hold hold{any_lock(sharer.holds.empty()), dice().one_in(2)};
    make(sharer, hold.lock, hold.is_scope, [this, &sharer, hold, made = now()](const Result& result) {
      if (result.ok()) {
        check_grant(sharer, hold.lock);
        sharer.holds.push_back(hold);
        ++grants_;
        return pause(sharer);
      }
      // Clocks drift a little.
      const bool has_waited = hold.lock.timeout && now() - made >= *hold.lock.timeout * 0.99;
      if (result.status == Status::lock_timeout
              ? !has_waited
              : result.status != Status::deadlock && !(pipelines_ && result.status == Status::aborted))
        timeline().fail("a lock call was {}", name_of(result.status));
      if (!sharer.holds.empty()) return pause(sharer);
      ++strays_;  // As from a `finally`.
      make(sharer, dice().one_in(3) ? Command(UnlockAll{}) : Unlock{hold.lock.names, hold.lock.mode}, false,
           expecting(sharer, {Status::ok, Status::invalid}));
    });
  }

  void unlock(Sharer& sharer) {
    if (dice().one_in(6)) {
      sharer.holds.clear();
      return make(sharer, UnlockAll{}, false, expecting(sharer, {Status::ok}));
    }
    const Hold hold = sharer.holds.back();
    sharer.holds.pop_back();
    make(sharer, Unlock{hold.lock.names, hold.lock.mode}, hold.is_scope, expecting(sharer, {Status::ok}));
  }

  // The unlock is made whatever has become of the lock, which the task has yet to read.
  void pipeline(Sharer& sharer) {
    const Lock lock = any_lock(false);
    make(
        sharer, lock, false, [](const Result& /*either*/) {}, /*is_blocked=*/false);
    timeline().after(dice().spread(1us, 20ms), [this, &sharer, lock] {
      make(sharer, Unlock{lock.names, lock.mode}, false, expecting(sharer, {Status::ok, Status::invalid}));
    });
  }

  std::deque<Sharer> sharers_;
  bool pipelines_ = false;
  int grants_ = 0;
  int strays_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SharedSession, some_seeds());

TEST_P(SharedSession, TasksExcludeEachOtherAndNoneAbortsAnother) { play(); }

TEST_P(SharedSession, NorDoesAPipelinesUnlockFreeAnothersLock) {
  pipelines_ = true;
  play();
}

TEST_P(SharedSession, NorDoesAFailoverChangeThat) {
  play([this] {
    run(dice().between(1s, 3s));
    ServerProcess& old = leader();
    old.kill();
    run(2s);
    old.start();
    agent(0).kill();
    agent(0).start();
  });
}

}  // namespace
}  // namespace larch::sim
