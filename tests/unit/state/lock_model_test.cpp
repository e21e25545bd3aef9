#include <algorithm>
#include <set>
#include <tuple>

#include "driver.h"
#include "state/locks/lock_table.h"

namespace larch::state {
namespace {

constexpr uint32_t kMostCount = 3;
constexpr size_t kMostLocks = 5;

using Claim = std::tuple<SessionId, LockMode, Key>;

// The rules of docs/locks.md, by brute force.
struct Model {
  struct Waiter {
    SessionId session;
    Lock lock;
    bool out_of_turn = false;
  };

  static bool modes_conflict(LockMode left, LockMode right) {
    return left == LockMode::exclusive || right == LockMode::exclusive;
  }
  bool held_up_by(const Waiter& waiter, SessionId holder) const {
    for (const auto& hold : holds) {
      const auto& [session, mode, held] = hold.first;
      if (session != holder || session == waiter.session || !modes_conflict(mode, waiter.lock.mode)) continue;
      for (const Key& name : waiter.lock.names) {
        if (name.contains(held) || held.contains(name)) return true;
      }
    }
    return false;
  }
  bool yields_to(const Waiter& later, const Waiter& earlier) const {
    if (&earlier >= &later || later.out_of_turn || held_up_by(earlier, later.session)) return false;
    for (const Key& name : later.lock.names) {
      for (const Key& other : earlier.lock.names) {
        if (name.contains(other) && modes_conflict(later.lock.mode, earlier.lock.mode)) return true;
      }
    }
    return false;
  }
  bool held_up(const Waiter& waiter) const {
    return std::any_of(holds.begin(), holds.end(),
                       [&](const auto& hold) { return held_up_by(waiter, std::get<SessionId>(hold.first)); });
  }
  bool blocked(const Waiter& waiter) const {
    return held_up(waiter) || std::any_of(queue.begin(), queue.end(),
                                          [&](const Waiter& other) { return yields_to(waiter, other); });
  }
  bool waits_for(const Waiter& from, const Waiter& to, bool through_queues) const {
    std::set<const Waiter*> reached;
    for (std::vector<const Waiter*> pending{&from}; !pending.empty();) {
      const Waiter& waiter = *pending.back();
      pending.pop_back();
      for (const Waiter& next : queue) {
        const bool edge = held_up_by(waiter, next.session) || (through_queues && yields_to(waiter, next));
        if (edge && reached.insert(&next).second) pending.push_back(&next);
      }
    }
    return reached.contains(&to);
  }
  bool yields_on_cycle(const Waiter& waiter) const {
    return std::any_of(queue.begin(), queue.end(), [&](const Waiter& ahead) {
      return yields_to(waiter, ahead) && waits_for(ahead, waiter, true);
    });
  }
  bool over_limit(SessionId session, const Lock& lock) const {
    auto after = holds;
    std::erase_if(after, [&](const auto& hold) { return std::get<SessionId>(hold.first) != session; });
    for (const Key& name : lock.names) {
      if (++after[{session, lock.mode, name}] > kMostCount) return true;
    }
    return after.size() > kMostLocks;
  }
  void grant(const Waiter& waiter) {
    for (const Key& name : waiter.lock.names) ++holds[{waiter.session, waiter.lock.mode, name}];
    drop(waiter.session);
  }
  bool drop(SessionId session) {
    return std::erase_if(queue, [&](const Waiter& waiter) { return waiter.session == session; }) > 0;
  }

  std::map<Claim, uint32_t> holds;
  std::vector<Waiter> queue;
};

struct Seen {
  size_t deadlocks = 0;
  size_t passes = 0;
  size_t later_grants = 0;
  size_t limits = 0;
};

class Comparison {
 public:
  Comparison(uint64_t seed, Seen& seen, uint32_t format, size_t fewest_sessions = 3)
      : dice_(seed), seen_(seen), sessions_(fewest_sessions + dice_.below(10)) {
    options_.max_lock_count = kMostCount;
    options_.max_session_locks = kMostLocks;
    restart();
    ledger_->raise_format(format);
  }

  void step() {
    const SessionId session{1 + dice_.below(sessions_)};
    if (table_->index().find_wait(session) != nullptr) {
      if (dice_.one_in(4) && model_.drop(session)) table_->drop_wait(session);
    } else if (dice_.one_in(6)) {
      table_->unlock_all(session);
      std::erase_if(model_.holds,
                    [&](const auto& hold) { return std::get<SessionId>(hold.first) == session; });
    } else if (dice_.one_in(4) && !model_.holds.empty()) {
      const auto [holder, mode, name] = dice_.pick(model_.holds).first;
      table_->unlock(session, {{name}, mode});
      const auto own = model_.holds.find({session, mode, name});
      if (own != model_.holds.end() && --own->second == 0) model_.holds.erase(own);
    } else {
      lock(session, random_lock(dice_));
    }
    compare_grants();
    Changes changes;
    ledger_->write_into(changes);
    store_.write(changes);
    if (dice_.one_in(20)) restart();
    compare_state();
  }

 private:
  void restart() {
    const Rows rows(store_);
    ledger_.emplace(options_, rows);
    table_.emplace(options_, *ledger_, rows);
  }

  void lock(SessionId session, const Lock& request) {
    const std::optional<Result> result = table_->lock(session, request, {});
    const std::optional<Status> expected = decide(session, request);
    ASSERT_EQ(result ? std::optional(result->status) : std::nullopt, expected);
    if (expected == Status::ok) {
      check_fence(*result);
      model_.grant(model_.queue.back());
    } else if (expected) {
      model_.drop(session);
    }
  }

  std::optional<Status> decide(SessionId session, const Lock& request) {
    Model::Waiter& waiter = model_.queue.emplace_back(Model::Waiter{session, request});
    if (model_.over_limit(session, request)) {
      ++seen_.limits;
      return Status::limit;
    }
    if (request.timeout == 0ms && model_.held_up(waiter)) return Status::lock_timeout;
    if (model_.waits_for(waiter, waiter, false)) {
      ++seen_.deadlocks;
      return Status::deadlock;
    }
    waiter.out_of_turn = model_.yields_on_cycle(waiter);
    adopt_passes();
    if (!model_.blocked(waiter)) return Status::ok;
    return request.timeout == 0ms ? std::optional(Status::lock_timeout) : std::nullopt;
  }

  // The rules leave open which wait on a cycle goes out of turn.
  void adopt_passes() {
    std::vector<Model::Waiter*> chosen;
    for (Model::Waiter& waiter : model_.queue) {
      const Wait* wait = table_->index().find_wait(waiter.session);
      if (wait == nullptr || wait->out_of_turn == waiter.out_of_turn) continue;
      EXPECT_TRUE(model_.yields_on_cycle(waiter));
      chosen.push_back(&waiter);
    }
    for (Model::Waiter* waiter : chosen) waiter->out_of_turn = true;
    seen_.passes += chosen.size();
  }

  void compare_grants() {
    while (true) {
      const auto expected =
          std::find_if(model_.queue.begin(), model_.queue.end(),
                       [&](const Model::Waiter& waiter) { return !model_.blocked(waiter); });
      const std::optional<Grant> grant = table_->next_grant({});
      ASSERT_EQ(grant.has_value(), expected != model_.queue.end());
      if (!grant) return;
      ASSERT_EQ(grant->session, expected->session);
      check_fence(grant->result);
      model_.grant(*expected);
      ++seen_.later_grants;
    }
  }

  void check_fence(const Result& grant) { EXPECT_LT(std::exchange(fence_, grant.number), grant.number); }

  void compare_state() {
    table_->check_invariants();
    ASSERT_EQ(table_->index().hold_count(), model_.holds.size());
    ASSERT_EQ(table_->index().waits().size(), model_.queue.size());
    for (const auto& [claim, count] : model_.holds) {
      const auto& [session, mode, name] = claim;
      ASSERT_EQ(table_->index().holds_of(session)[mode].at(name.bytes).count, count);
    }
    for (const Model::Waiter& waiter : model_.queue) ASSERT_FALSE(model_.waits_for(waiter, waiter, true));
  }

  Dice dice_;
  Seen& seen_;
  const size_t sessions_;
  Options options_ = shrunken();
  MemoryStore store_;
  std::optional<Ledger> ledger_;
  std::optional<LockTable> table_;
  Model model_;
  uint64_t fence_ = 0;
};

class LockModel : public testing::TestWithParam<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(OldestAndNewestFormat, LockModel, testing::Values(1, kNewestFormat));

TEST_P(LockModel, TheTableAgreesWithItAndLeavesNoCycle) {
  Seen seen;
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Comparison comparison(seed, seen, GetParam());
    for (int step = 0; step < 1000; ++step) {
      comparison.step();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
  }
  EXPECT_GT(std::min({seen.deadlocks, seen.passes, seen.later_grants, seen.limits}), 20U);
}

TEST_P(LockModel, AlsoWhenManyWaitAlike) {
  Seen seen;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Comparison comparison(seed, seen, GetParam(), /*fewest_sessions=*/25);
    for (int step = 0; step < 1000; ++step) {
      comparison.step();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
  }
  EXPECT_GT(seen.later_grants, 100U);
}

}  // namespace
}  // namespace larch::state
