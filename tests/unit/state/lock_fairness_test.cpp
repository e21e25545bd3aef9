#include "lock_bed.h"
#include "state/locks/referee.h"
#include "support/known_issue.h"

namespace larch::state {
namespace {

// Users lock, hold and unlock again and again, under a referee whose rulings take a step to be logged.
class LockFairness : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr ClusterTime kStep = 20ms;
  static constexpr ClusterTime kForEver = 1000h;

  struct User {
    std::function<Lock()> wants;
    ClusterTime shortest{};
    ClusterTime longest{};
    bool only_once = false;
    User* job = nullptr;  // Before it unlocks, it starts that one and waits for it.

    SessionId session;
    bool is_active = true;
    std::optional<ClusterTime> asked;
    std::optional<ClusterTime> holds_until;
    ClusterTime longest_wait{};
    int turns = 0;
  };

  User& add(User user) {
    user.session = {users.size() + 1};
    return users.emplace_back(std::move(user));
  }
  User& repeats(const Lock& lock, ClusterTime shortest, ClusterTime longest) {
    return add({[lock] { return lock; }, shortest, longest});
  }
  User& once(const Lock& lock, ClusterTime hold = {}) {
    return add({[lock] { return lock; }, hold, hold, true});
  }
  void ward(int64_t charts, ClusterTime shortest, ClusterTime longest) {
    for (int64_t chart = 0; chart < charts; ++chart) repeats(exclusive(all.child(chart)), shortest, longest);
  }
  void holders_with_jobs() {
    for (int64_t parent = 0; parent < 20; ++parent) {
      User& job = once(exclusive(Key::of("PAT", 1, "job", parent)), 60ms);
      job.is_active = false;
      repeats(exclusive(Key::of("PAT", 1, parent)), 100ms, 300ms).job = &job;
    }
  }
  Lock first_charts(int64_t count) const {
    Lock list;
    for (int64_t chart = 0; chart < count; ++chart) list.names.push_back(all.child(chart));
    return list;
  }

  void run(ClusterTime time) {
    for (; time > 0s; time -= kStep) {
      bed_.begin_entry(kStep);
      for (const Ruling& ruling : rulings_) {
        EXPECT_NE(ruling.what, Ruling::What::deadlock);
        bed_.follow(ruling);
      }
      hand_out();
      for (User& user : users) act(user);
      rulings_ = referee_.look(bed_->waits(), bed_->holds(), bed_.now);
      bed_->take_touched();
    }
  }
  // In seconds, so that a failure can be read.
  double wait_for(const Lock& lock) {
    const User& asker = once(lock);
    while (asker.turns == 0 && asker.longest_wait < 1h) run(kStep);
    return asker.longest_wait / 1.0s;
  }
  double longest_wait_of_regulars() const {
    ClusterTime longest{};
    for (const User& user : users) longest = std::max(longest, user.only_once ? 0s : user.longest_wait);
    return longest / 1.0s;
  }

  const Key all = Key::of("PAT");
  Dice dice{GetParam()};
  std::deque<User> users;

 private:
  void act(User& user) {
    if (user.asked) {
      user.longest_wait = std::max(user.longest_wait, bed_.now - *user.asked);
      return;
    }
    if (user.holds_until) {
      if (bed_.now < *user.holds_until) return;
      if (user.job != nullptr && user.job->turns < user.turns) user.job->is_active = true;
      if (user.job != nullptr && user.job->is_active) return;
      user.holds_until.reset();
      user.is_active = !user.only_once;
      bed_->unlock_all(user.session, Freeing::unlocked);
      hand_out();
    }
    if (!user.is_active) return;
    user.asked = bed_.now;
    if (bed_.lock(user.session, user.wants())) begin_turn(user);
    hand_out();
  }
  void hand_out() {
    for (const Grant& grant : bed_.take_grants()) begin_turn(users.at(grant.session.value - 1));
  }
  void begin_turn(User& user) {
    user.asked.reset();
    ++user.turns;
    const auto spread = static_cast<size_t>((user.longest - user.shortest).count());
    user.holds_until = bed_.now + user.shortest + ClusterTime(dice.below(spread + 1));
  }

  LockBed bed_;
  Referee referee_;
  std::vector<Ruling> rulings_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LockFairness, testing::Range<uint64_t>(1, 4));

TEST_P(LockFairness, AnAncestorWaitsForAboutTwoHolds) {
  ward(40, 2s, 10s);
  for (const Lock& report : {exclusive(all), shared(all)}) {
    run(30s);
    EXPECT_LT(wait_for(report), 21);
  }
  EXPECT_LT(longest_wait_of_regulars(), 10.1);
}

TEST_P(LockFairness, AlsoAboveSharedLocksAndQueues) {
  for (int64_t user = 0; user < 40; ++user)
    repeats({{all.child(user % 4)}, user % 3 == 0 ? LockMode::exclusive : LockMode::shared}, 500ms, 1s);
  run(30s);
  EXPECT_LT(wait_for(exclusive(all)), 21);
}

TEST_P(LockFairness, AboveLocksOfMinutesItWaitsForAFewMore) {
  ward(10, 4min, 5min);
  run(20min);
  EXPECT_LT(wait_for(exclusive(all)), 6 * 300);
}

TEST_P(LockFairness, AListOfAnyLengthWaitsForItsQueuesAboutTwice) {
  for (int queue = 0; queue < 8; ++queue) ward(40, 200ms, 400ms);
  for (const int64_t names : {2, 16, 17, 40, 1024}) {
    run(5s);
    EXPECT_LT(wait_for(first_charts(names)), 7) << names;
  }
}

TEST_P(LockFairness, MoreListsThanCanInsistAtOnceAllTakeTurns) {
  for (int queue = 0; queue < 100; ++queue) {
    ward(2, 20ms, 100ms);
    repeats(first_charts(2), 20ms, 100ms);
  }
  run(3min);
  EXPECT_LT(longest_wait_of_regulars(), 60) << "twice the time of a turn for each";
}

TEST_P(LockFairness, NobodyStarvesInARandomMixture) {
  const auto any_lock = [this] {
    Lock lock{.mode = dice.one_in(3) ? LockMode::shared : LockMode::exclusive};
    for (size_t names = dice.one_in(4) ? 1 + dice.below(24) : 1; names > 0; --names) {
      Key name = Key::of(dice.one_in(2) ? "A" : "B");
      while (name.depth() < 2 && !dice.one_in(30)) name = name.child(static_cast<int64_t>(dice.below(6)));
      lock.names.push_back(name);
    }
    return lock;
  };
  const ClusterTime longest = 100ms * (1 + dice.below(30));
  for (int user = 0; user < 40; ++user) add({any_lock, 0s, longest});
  run(500 * longest);
  EXPECT_LT(longest_wait_of_regulars(), 40 * longest / 1.0s) << "the time of a turn for each";
}

TEST_P(LockFairness, AChartThatWasOpenFirstKeepsTheReportFromStoppingAnybody) {
  ward(40, 2s, 10s);
  run(30s);
  once(exclusive(all.child(-1)), kForEver);
  once(exclusive(all));
  run(5min);
  EXPECT_EQ(longest_wait_of_regulars(), 0);
}

TEST_P(LockFairness, OneThatIsOpenedLaterCostsOneStopOfTwoHolds) {
  ward(40, 2s, 10s);
  run(30s);
  once(exclusive(all));
  run(3s);
  once(exclusive(all.child(-1)), kForEver);
  run(30s);
  EXPECT_LT(longest_wait_of_regulars(), 20);
  for (User& user : users) user.longest_wait = {};
  run(5min);
  EXPECT_EQ(longest_wait_of_regulars(), 0);
}

TEST_P(LockFairness, OneLunchDoesNotMakeItStopEverybodyForTheNext) {
  ward(10, 2s, 10s);
  once(exclusive(all.child(-1)), 20min);
  once(exclusive(all));
  run(15min);
  once(exclusive(all.child(-2)), 20min);
  run(21min);
  EXPECT_EQ(users.at(11).turns, 1);
  EXPECT_LT(longest_wait_of_regulars(), 10.1);
}

TEST_P(LockFairness, WaitsDoNotLearnFromLocksThatEachOthersTriesDrewOut) {
  holders_with_jobs();
  run(5s);
  once(shared(all));
  run(3s);
  once(shared(all.child(1)));
  run(5min);
  EXPECT_GT(longest_wait_of_regulars(), 0);
  EXPECT_LT(longest_wait_of_regulars(), 2);
}

TEST_P(LockFairness, AnAncestorGetsItsTurnAboveHoldersThatAwaitTheirJobsLocks) {
  holders_with_jobs();
  run(5s);
  const User& report = once(shared(all));
  run(5min);
  expect_broken(report.turns > 0);
}

}  // namespace
}  // namespace larch::state
