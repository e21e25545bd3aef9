#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

class LockTurns : public Scenario {
 protected:
  void SetUp() override { begin(); }

  // Each user locks its name for its time, again and again. Whether `wanted` is granted meanwhile.
  bool gets_its_turn(const Lock& wanted, const std::vector<std::pair<Key, Duration>>& habits,
                     Duration limit) {
    struct User {
      Caller* caller;
      Pending lock;
      Duration held{};
    };
    std::vector<User> users;
    for (const auto& [name, hold] : habits) {
      Caller& caller = open(0);
      users.push_back({&caller, start(caller, Lock{{name}})});
    }
    Caller& asker = open(1);
    Pending wait;
    for (Duration time{}; time < 5s + limit; time += 50ms) {
      if (time == 5s) wait = start(asker, wanted);
      run(50ms);
      for (size_t each = 0; each < users.size(); ++each) {
        User& user = users[each];
        if (!*user.lock || (user.held += 50ms) < habits[each].second) continue;
        start(*user.caller, UnlockAll{});
        user = {user.caller, start(*user.caller, Lock{{habits[each].first}})};
      }
    }
    const bool is_granted = wait->has_value();
    for (User& user : users) user.lock = start(*user.caller, UnlockAll{});
    EXPECT_TRUE(call(asker, UnlockAll{}).ok());
    // The audit takes every answer to have come before its own writes.
    for (const User& user : users) EXPECT_TRUE(await(user.lock).ok());
    return is_granted;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LockTurns, some_seeds());

TEST_P(LockTurns, ALockOnTwoBusyNamesGetsItsTurn) {
  std::vector<std::pair<Key, Duration>> habits;
  habits.reserve(16);
  for (int user = 0; user < 16; ++user)
    habits.emplace_back(Key::of("BED", user % 2), 250ms + user % 3 * 50ms);
  EXPECT_TRUE(gets_its_turn({{Key::of("BED", 0), Key::of("BED", 1)}}, habits, 30s));
}

TEST_P(LockTurns, ALockOnAnAncestorHoldsUpNewCallsAfterASecond) {
  std::vector<std::pair<Key, Duration>> habits;
  habits.reserve(17);
  for (int user = 0; user < 17; ++user) habits.emplace_back(Key::of("PAT", user), 2s + user * 500ms);
  EXPECT_TRUE(gets_its_turn({{Key::of("PAT")}}, habits, 22s));
}

}  // namespace
}  // namespace larch::sim
