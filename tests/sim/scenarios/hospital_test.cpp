#include "sim/scenarios/hospital.h"

#include "sim/scenarios/run_story.h"

// Counts what the hospital's actions wait for, through the shipped M library. The bounds lie just above
// today's counts, so lower them with each gain. --gtest_output shows the counts.
namespace larch::sim {
namespace {

class Hospital : public RunStory {
 protected:
  using RunStory::RunStory;

  struct User {
    Mumps* job = nullptr;
    hospital::Desk desk;
    hospital::Desk next;
  };
  struct Cost {
    double waits = 0;
    double trips = 0;  // Between the ends of two actions, by anybody.
  };

  void open_with(size_t users) {
    sim::Setup setup = quiet();
    setup.agents = users;
    setup.sync_time = 500us;
    setup.store_time = 50us;
    setup.checks_tables = false;
    begin_with(setup);
    ASSERT_TRUE(call(open(0), Atomic{.updates = hospital::initial_nodes()}).ok());
    for (size_t number = 0; number < users; ++number) users_.push_back({&job_at(number)});
  }
  static void begin_action(User& user, const std::string& action, const Task& then) {
    user.job->start([&user, action](Mumps& m) { user.next = hospital::act(m, user.desk, action); },
                    [&user, then](const Result& result) {
                      EXPECT_TRUE(result.ok());
                      user.desk = user.next;
                      then();
                    });
  }

  // Users take turns, so that nobody queues, but every header has changed since its reader last saw it.
  std::map<std::string, double> waits_of_thirty(bool uses_transactions) {
    constexpr int kUsers = 2;
    constexpr int kRounds = 2;  // After one that warms the caches.
    open_with(kUsers);
    users_.back().desk.user = 2;
    std::map<std::string, double> waits;
    for (int round = 0; round <= kRounds; ++round) {
      for (const std::string& action : hospital::thirty_actions()) {
        for (User& user : users_) {
          bool has_ended = false;
          user.desk.uses_transactions = uses_transactions;
          begin_action(user, action, [&] { has_ended = true; });
          if (!run_until([&] { return has_ended; }, 5s)) throw std::runtime_error(timeline().failure());
          if (round > 0) waits[action] += user.job->counts().waits() / double{kUsers * kRounds};
        }
      }
    }
    EXPECT_EQ(value_of(hospital::header_of("ORDER")), std::to_string(4 + 3 * kUsers * (kRounds + 1)));
    return waits;
  }

  // All do it again and again, without a pause.
  Cost cost_in_crowd(const std::string& action) {
    open_with(kCrowd);
    for (User& user : users_) repeat(user, action);
    EXPECT_TRUE(run_until([this] { return ended_ == kWarmUp + kCounted + kCrowd - 1; }, 60s));
    const Cost cost{static_cast<double>(counts_.waits()) / kCounted,
                    seconds_in(until_ - from_) / seconds_in(kTrip) / kCounted};
    RecordProperty("cost", fmt::format("{:.2f} waits, {:.2f} trips", cost.waits, cost.trips));
    return cost;
  }

  static constexpr Duration kTrip = 2800us;  // Of one durable write.
  static constexpr double kChance = 0.5;     // Of an action's mean waits, a guess or a lease may add so many.
  static constexpr int kCrowd = 32;
  static constexpr int kWarmUp = 64;
  static constexpr int kCounted = 128;

 private:
  void repeat(User& user, const std::string& action) {
    begin_action(user, action, [this, &user, action] {
      if (++ended_ == kWarmUp) from_ = now();
      if (ended_ > kWarmUp && ended_ <= kWarmUp + kCounted) {
        counts_ += user.job->counts();
        until_ = now();
      }
      if (ended_ < kWarmUp + kCounted) repeat(user, action);
    });
  }

  std::deque<User> users_;
  int ended_ = 0;
  Mumps::Counts counts_;
  Time from_{};
  Time until_{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Hospital, one_seed());

// One seed's total varies by 2 each way with any change of timing, so the tighter bound is on a mean.
TEST_P(Hospital, TheThirtyActionsWaitNoMoreOftenThanToday) {
  struct Telling : Hospital {
    explicit Telling(uint64_t seed) : Hospital(seed) {}
    void TestBody() override {
      for (const auto& [action, waits] : waits_of_thirty(/*uses_transactions=*/false)) {
        RecordProperty(action, fmt::format("{}", waits));
        // One has three counters, and one sets a node that is no scratch after its greeting.
        EXPECT_LE(waits, (action == "send" ? 4 : action == "signon" ? 3 : 2) + kChance) << action;
        waits_in_all += waits;
      }
      TearDown();
    }
    double waits_in_all = 0;
  };
  constexpr uint64_t kSeeds = 4;
  double sum = 0;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeeds; ++seed) {
    Telling telling(seed);
    telling.TestBody();
    EXPECT_LE(telling.waits_in_all, 42) << "seed " << seed;
    sum += telling.waits_in_all;
  }
  RecordProperty("mean", fmt::format("{}", sum / kSeeds));
  EXPECT_LE(sum / kSeeds, 40);
}

TEST_P(Hospital, NorDoesOneThatIsATransaction) {
  EXPECT_LE(waits_of_thirty(/*uses_transactions=*/true).at("cancel"), 2 + kChance);
}

TEST_P(Hospital, NorDoContendedAddsThatStampUnderTheHeadersLock) {
  const Cost cost = cost_in_crowd("add");
  EXPECT_LE(cost.waits, 2.2);
  EXPECT_LE(cost.trips, 0.13);
  EXPECT_EQ(value_of(hospital::header_of("VITAL")), std::to_string(4 + kWarmUp + kCounted + kCrowd - 1));
}

TEST_P(Hospital, NorDoContendedTasksThatStampBeforeTheLock) {
  const Cost cost = cost_in_crowd("task");
  EXPECT_LE(cost.waits, 2.2);
  EXPECT_LE(cost.trips, 0.11);
}

}  // namespace
}  // namespace larch::sim
