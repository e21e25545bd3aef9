#include <cmath>

#include "sim/scenarios/hospital.h"
#include "sim/scenarios/run_story.h"

// The saves of bench/hospital's mix that add to files, at a large site's rates, beside its task queue. They
// arrive at random, whether or not earlier ones have ended. Servers' and agents' processors are free here.
namespace larch::sim {
namespace {

// Of every 208 actions. The rest meet at no header.
const std::vector<std::pair<std::string, int>> kShares{
    {"vital", 12}, {"visit", 8},   {"note", 8},     {"order", 15}, {"book", 7}, {"allergy", 2}, {"phone", 2},
    {"alert", 3},  {"address", 1}, {"register", 1}, {"add", 1},    {"mail", 3}, {"message", 2}, {"task", 2}};
constexpr int kActionsOfShares = 208;

class LargeSite : public RunStory {
 protected:
  struct Load {
    double rate = 0;          // Of all actions.
    uint64_t stall_odds = 0;  // That a save's process stands still for 50 to 200 ms.
  };
  // Of the saves that didn't stall themselves.
  struct Figures {
    Duration median{};
    Duration p99{};
    double tries = 0;
    double awaited = 0;
    double commits = 0;  // Refused ones too.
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
    std::vector<Update> patients;
    for (int64_t each = 0; each < kPatients; ++each)
      patients.emplace_back(Set{Key::of("PAT", patient_number(each), "N"), "name"});
    for (auto part = patients.begin(); part != patients.end(); part += 100)
      ASSERT_TRUE(call(open(0), Atomic{.updates = {part, part + 100}}).ok());
    for (int64_t number = 1; number <= 400; ++number) {
      Mumps& job = job_at(users_.size() % kAgents);
      idle_.push_back(&users_.emplace_back(User{
          &job, &world().clients().back(), {.user = number, .last = {{"VISIT", 1}}, .is_ordering = true}}));
    }
  }

  void TearDown() override { EXPECT_EQ(timeline().failure(), ""); }

  Figures measure(const Load& load, Duration span) {
    load_ = load;
    for (const auto& [action, share] : kShares) deck_.insert(deck_.end(), share, action);
    start_task_queue();
    from_ = now() + kWarmUp;
    until_ = from_ + span;
    arrive();
    run(kWarmUp + span);
    EXPECT_TRUE(run_until([this] { return idle_.size() == users_.size() && backlog_.empty(); }, 60s));

    // Each add took the next number.
    Caller& auditor = open(0);
    const auto added_to = [&](const std::string& file) {
      return std::stoi(call(auditor, Get{hospital::header_of(file)}).value.value()) - 4;
    };
    EXPECT_EQ(added_to("ENCOUNTER"), done_["visit"] + done_["book"]);
    EXPECT_EQ(added_to("VITAL"), done_["vital"] + done_["add"]);
    EXPECT_EQ(added_to("ORDER"), done_["order"]);

    std::ranges::sort(waits_);
    const auto saves = static_cast<double>(waits_.size());
    const Figures figures{waits_.at(waits_.size() / 2), waits_.at(waits_.size() * 99 / 100),
                          1 + counts_.rewinds / saves, counts_.awaited / saves, counts_.commits / saves};
    const std::string text = fmt::format(
        "{} saves: p50 {} ms, p99 {} ms; {:.2f} tries, {:.2f} commits, {:.2f} slow reads, {:.2f} awaited; {} "
        "tasks ran",
        saves, figures.median / 1ms, figures.p99 / 1ms, figures.tries, figures.commits,
        counts_.slow_reads / saves, figures.awaited, tasks_);
    RecordProperty("saves", text);
    return figures;
  }

 private:
  struct User {
    Mumps* job = nullptr;
    ClientProcess* process = nullptr;
    hospital::Desk desk;
  };
  static constexpr size_t kAgents = 20;
  static constexpr int64_t kPatients = 2000;
  static constexpr Duration kWarmUp = 500ms;

  static int64_t patient_number(int64_t each) { return -1 - each; }  // Out of the way of new ones.
  double uniform() { return (static_cast<double>(timeline().random().below(1 << 20)) + 1) / (1 << 20); }

  void arrive() {
    if (now() >= until_) return;
    backlog_.push_back(now());
    serve();
    const double rate = load_.rate * static_cast<double>(deck_.size()) / kActionsOfShares;
    agent(0).after(duration_of(-std::log(uniform()) / rate), [this] { arrive(); });
  }
  void serve() {
    for (; !backlog_.empty() && !idle_.empty(); backlog_.pop_front(), idle_.pop_front())
      save(*idle_.front(), backlog_.front());
  }
  void save(User& user, Time arrived) {
    Random& random = timeline().random();
    const std::string action = deck_.at(random.below(deck_.size()));
    // The busiest gets 2% of the saves, as among the benchmark's 100,000.
    user.desk.patient = patient_number(static_cast<int64_t>(std::pow(uniform(), 2) * (kPatients - 1)));
    // For each of 5 to 40 steps. One save in a hundred computes for six times as long.
    const Duration computing = duration_of(0.0002 / std::pow(uniform(), 0.4));
    const bool stalls = random.one_in(load_.stall_odds);
    if (stalls) {
      agent(0).after(random.between(0ms, 20ms), [&user] { user.process->pause(); });
      agent(0).after(20ms + random.between(40ms, 190ms), [&user] { user.process->resume(); });
    }
    user.job->start(
        [=, desk = user.desk](Mumps& m) mutable {
          desk.step = std::min<Duration>(computing, 1500us);
          hospital::act(m, desk, action);
        },
        [=, this, &user](const Result& result) {
          EXPECT_TRUE(result.ok());
          ++done_[action];
          if (arrived >= from_ && !stalls) {
            waits_.push_back(now() - arrived);
            counts_ += user.job->counts();
          }
          agent(0).after(stalls ? 250ms : 0ms, [this, &user] {
            idle_.push_back(&user);
            serve();
          });
        });
  }
  void start_task_queue() {
    poll_queue(job_at(0), /*is_worker=*/false);
    for (int worker = 0; worker < 16; ++worker) poll_queue(job_at(0), /*is_worker=*/true);
  }
  // A rewind repeats a program from its start, so these are short.
  void poll_queue(Mumps& job, bool is_worker) {
    constexpr int kMost = 100;
    const auto done = std::make_shared<int>();
    job.start([=](Mumps& m) { *done = (is_worker ? hospital::run_tasks : hospital::manage_tasks)(m, kMost); },
              [=, this, &job](const Result& result) {
                EXPECT_TRUE(result.ok());
                if (is_worker) tasks_ += *done;
                const Duration pause = timeline().random().between(20ms, is_worker ? 60ms : 20ms);
                agent(0).after(*done == kMost ? 0ms : pause, [=, this, &job] { poll_queue(job, is_worker); });
              });
  }

  Load load_;
  std::vector<std::string> deck_;
  std::deque<User> users_;
  std::deque<User*> idle_;
  std::deque<Time> backlog_;
  Time from_{};
  Time until_{};
  std::vector<Duration> waits_;
  Mumps::Counts counts_;
  int tasks_ = 0;
  std::map<std::string, int> done_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LargeSite, one_seed());

TEST_P(LargeSite, CarriesItsPeakThoughOneSaveInFiftyStalls) {
  const Figures figures = measure({.rate = 8000, .stall_odds = 50}, 1s);
  EXPECT_LT(figures.median, 30ms);
  EXPECT_LT(figures.p99, 100ms);
  EXPECT_LT(figures.tries, 2.2);
  EXPECT_LT(figures.commits, 1.4);
  EXPECT_LT(figures.awaited, 0.01);
}

}  // namespace
}  // namespace larch::sim
