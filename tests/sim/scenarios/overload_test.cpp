#include <cmath>

#include "agent/door.h"
#include "sim/scenarios/hospital.h"
#include "sim/scenarios/run_story.h"

// A hospital whose servers' processors are the limit. They are made slow, so that 200 users can queue for as
// long as 20,000 would at real ones. See journal/overload.md.
namespace larch::sim {
namespace {

class Overload : public RunStory {
 protected:
  static constexpr double kPeak = 54;  // Actions a second.
  static constexpr double kUsualRate = kPeak / 3;

  // Of the actions that ended.
  struct Figures {
    double rate = 0;
    Duration median{};
    double commits = 0;
    double awaited = 0;
    Duration longest{};
  };

  void SetUp() override {
    sim::Setup setup = quiet();
    setup.agents = kAgents;
    setup.sync_time = 500us;
    setup.store_time = 200us;
    setup.checks_tables = false;
    setup.may_lose_writes = true;  // The watches would copy the tree for each write.
    begin_with(setup);
    world().history().ignore_answers();
    ASSERT_TRUE(call(open(0), Atomic{.updates = hospital::initial_nodes()}).ok());
    for (int64_t number = 1; number <= kUsers; ++number)
      idle_.push_back(&users_.emplace_back(User{&job_at(users_.size() % kAgents), number}));
    slow_servers_by(1);
    arrive();
    offer(kUsualRate, 3s);
  }
  void TearDown() override {
    offer(0, 0s);
    EXPECT_TRUE(run_until([this] { return idle_.size() == users_.size(); }, 5s));
    EXPECT_EQ(timeline().failure(), "");
  }

  void slow_servers_by(int factor) {
    for (ServerProcess& server : world().servers()) server.set_cost_of_message(kCostOfMessage * factor);
  }
  Figures offer(double rate, Duration span) {
    rate_ = rate;
    waits_.clear();
    counts_ = {};
    run(span);
    return figures_of(span);
  }
  // Its cold reads follow its reading of the clock.
  Figures sign_on_together() {
    const Time began = now();
    waits_.clear();
    counts_ = {};
    for (User* user : std::exchange(idle_, {})) {
      start(*user, [=, chart = ++charts_](Mumps& m) {
        hospital::act(m, {.user = user->number}, "signon");
        read_cold(m, chart, 3 * kColdReads);
      });
    }
    EXPECT_TRUE(run_until([this] { return idle_.size() == users_.size(); }, 60s));
    return figures_of(now() - began);
  }
  Figures figures_of(Duration span) {
    if (waits_.empty()) return {};
    std::ranges::sort(waits_);
    const auto actions = static_cast<double>(waits_.size());
    return {actions / seconds_in(span), waits_.at(waits_.size() / 2), counts_.commits / actions,
            counts_.awaited / actions, waits_.back()};
  }
  // Until all but a few users are free again. With no waste at all that would take 5 s.
  void expect_recovery_within(Duration limit) {
    const Time began = now();
    rate_ = kUsualRate;
    EXPECT_TRUE(run_until([this] { return idle_.size() + kUsers / 10 >= users_.size(); }, limit));
    RecordProperty("ms_to_recover", static_cast<int>((now() - began) / 1ms));
    EXPECT_LT(offer(kUsualRate, 3s).median, 100ms);
  }

 private:
  static constexpr Duration kCostOfMessage = 3ms;
  static constexpr size_t kAgents = 4;
  static constexpr int64_t kUsers = 200;
  static constexpr Duration kThinking = 300ms;
  static constexpr int kColdReads = 4;

  struct User {
    Mumps* job = nullptr;
    int64_t number = 0;
  };

  // At random, whether or not earlier ones have ended, while any user is free.
  void arrive() {
    if (rate_ > 0 && !idle_.empty()) {
      act(*idle_.front());
      idle_.pop_front();
    }
    const double uniform = (static_cast<double>(timeline().random().below(1 << 20)) + 1) / (1 << 20);
    agent(0).after(rate_ > 0 ? duration_of(-std::log(uniform) / rate_) : 10ms, [this] { arrive(); });
  }
  void act(User& user) {
    static const std::vector<std::string> kActions{"lookup", "lookup", "lookup", "lookup", "lookup",
                                                   "vital",  "add",    "mail",   "task",   "allergy"};
    const std::string& action = kActions.at(timeline().random().below(kActions.size()));
    const hospital::Desk desk{.user = user.number, .patient = user.number};
    start(user, [=, chart = ++charts_](Mumps& m) {
      m.set(Key::of("JOB", m.job()), "busy");
      read_cold(m, chart, kColdReads);
      hospital::act(m, desk, action);
    });
  }
  static void read_cold(Mumps& m, int64_t chart, int parts) {
    for (int part = 0; part < parts; ++part) m.get(Key::of(fmt::format("C{}P{}", chart, part), 1));
  }
  void start(User& user, const std::function<void(Mumps&)>& program) {
    user.job->start(program, [this, &user, began = now()](const Result& result) {
      EXPECT_TRUE(result.ok());
      waits_.push_back(now() - began);
      counts_ += user.job->counts();
      agent(0).after(kThinking, [this, &user] { idle_.push_back(&user); });
    });
  }

  std::deque<User> users_;
  std::deque<User*> idle_;
  double rate_ = 0;
  int64_t charts_ = 0;
  std::vector<Duration> waits_;
  Mumps::Counts counts_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Overload, one_seed());

TEST_P(Overload, TwiceThePeakLeavesMostOfItCarriedAndIsSoonOver) {
  const Figures surge = offer(2 * kPeak, 10s);
  RecordProperty("carried", static_cast<int>(surge.rate));
  EXPECT_GT(surge.rate, kPeak * 2 / 3);
  EXPECT_LT(surge.commits, 2);
  expect_recovery_within(15s);
}

TEST_P(Overload, AllSignOnAtOnce) {
  offer(0, 1s);
  const Figures rush = sign_on_together();
  RecordProperty(
      "rush", fmt::format("{:.1f}/s, {:.2f} commits, {:.2f} awaited", rush.rate, rush.commits, rush.awaited));
  EXPECT_GT(rush.rate, kPeak / 5);
  EXPECT_EQ(rush.awaited, 0);
}

TEST_P(Overload, ALeadersDeathNearThePeakDelaysNobodyForLong) {
  offer(kPeak * 0.7, 4s);
  leader().kill();
  const Figures after = offer(kPeak * 0.7, 8s);
  RecordProperty("failover",
                 fmt::format("longest {} ms, {:.2f} awaited", after.longest / 1ms, after.awaited));
  EXPECT_LT(after.longest, 1s);
  EXPECT_EQ(after.awaited, 0);
}

// They fill the door's window, and no server is to blame.
TEST_P(Overload, ACrowdAtALockKeepsOutNeitherItsHolderNorOthers) {
  offer(0, 1s);
  slow_servers_by(0);
  const Key chart = Key::of("CHART", 1);
  Mumps& holder = job_at(0);
  Mumps& viewer = job_at(0);
  finish(holder, [&](Mumps& m) { m.lock({chart}); });
  run(agent::Door::kNewLock);
  std::vector<Mumps*> jobs;
  for (size_t each = 0; each < 3 * agent::Door::kFirstWindow; ++each) jobs.push_back(&job_at(0));
  std::vector<Pending> crowd;
  crowd.reserve(jobs.size());
  for (Mumps* job : jobs) {
    crowd.push_back(launch(*job, [&](Mumps& m) {
      m.lock({chart});
      m.clock(1us);
      m.unlock({chart});
    }));
  }
  for (int view = 0; view < 20; ++view) {
    const Pending seen = launch(viewer, [=](Mumps& m) { m.get(Key::of(fmt::format("V{}", view))); });
    ASSERT_TRUE(run_until([&] { return seen->has_value(); }, 100ms)) << "a view waited for the crowd";
    run(agent::Door::kPause);
  }
  const Time began = now();
  finish(holder, [&](Mumps& m) {
    m.set(chart, "saved");
    m.unlock({chart});
  });
  EXPECT_LT(now() - began, 100ms);
  for (const Pending& each : crowd) EXPECT_TRUE(await(each).ok());
}

TEST_P(Overload, SoAreTenSecondsOfStarvation) {
  slow_servers_by(10);
  offer(kUsualRate, 10s);
  slow_servers_by(1);
  expect_recovery_within(12s);
}

}  // namespace
}  // namespace larch::sim
