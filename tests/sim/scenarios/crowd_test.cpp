#include "sim/scenarios/hospital.h"
#include "sim/scenarios/run_story.h"

// Many users do one of the hospital's actions flat out, while something upsets a few of them. Times are the
// simulator's, and each story records its figures as a property.
namespace larch::sim {
namespace {

class Crowds : public RunStory {
 protected:
  struct User {
    Mumps* job = nullptr;
    ClientProcess* process = nullptr;
    bool awaits = false;
    hospital::Desk desk;
    hospital::Desk next;
    int awaited = 0;
  };
  // Of the users that have runs.
  struct Figures {
    size_t rate = 0;
    Duration longest{};
    double awaited = 0;  // Calls, for each action.
    double tries = 0;
  };

  void SetUp() override {
    sim::Setup setup = quiet();
    setup.agents = kAgents;
    setup.sync_time = 500us;
    setup.store_time = 50us;
    setup.checks_tables = false;
    begin_with(setup);
    ASSERT_TRUE(call(open(0), Atomic{.updates = hospital::initial_nodes()}).ok());
  }
  void add_users(size_t count, bool awaits = false, const hospital::Desk& desk = {}) {
    for (; count > 0; --count) {
      Mumps& job = job_at(users_.size() % kAgents, {.runs = !awaits});
      users_.push_back({&job, &world().clients().back(), awaits, desk});
    }
  }
  // Each does it so many times, with a pause of up to `think` before each. With no action, each draws its
  // saves.
  Figures measure(const std::string& action, int times, Duration think = {}) {
    const Time began = now();
    for (User& user : users_) repeat(user, action, times, think);
    EXPECT_TRUE(run_until([this] { return busy_ == 0; }, 30s));
    const double actions = std::max(actions_, 1);
    const Figures figures{static_cast<size_t>(actions / seconds_in(ended_ - began)), longest_,
                          counts_.awaited / actions, 1 + counts_.rewinds / actions};
    RecordProperty(
        "crowd",
        fmt::format("{}/s, longest {} ms; {:.2f} tries, {:.2f} slow reads, {:.2f} awaited", figures.rate,
                    longest_ / 1ms, figures.tries, counts_.slow_reads / actions, figures.awaited));
    return figures;
  }
  // As on a machine that has too few cores.
  void keep_starving(Duration every, Duration span) {
    agent(0).after(every, [=, this] {
      ClientProcess& process = *users_.at(timeline().random().below(users_.size())).process;
      if (busy_ == 0) return;
      if (!process.paused()) {
        process.pause();
        agent(0).after(span, [&process] { process.resume(); });
      }
      keep_starving(every, span);
    });
  }
  void keep_stalling_awaited_calls(Duration span) {
    agent(0).after(1ms, [=, this] {
      if (busy_ == 0) return;
      for (User& user : users_) {
        const int awaited = user.job->counts().awaited;
        if (std::exchange(user.awaited, awaited) == awaited || user.process->paused()) continue;
        user.process->pause();
        agent(0).after(span, [&user] { user.process->resume(); });
      }
      keep_stalling_awaited_calls(span);
    });
  }

 private:
  static constexpr size_t kAgents = 8;

  void repeat(User& user, const std::string& action, int times, Duration think) {
    if (times == 0) return;
    ++busy_;
    const std::string drawn =
        !action.empty() ? action
                        : timeline().random().one_of<std::string>(
                              {"vital",   "vital",    "vital", "vital", "vital",   "visit",   "visit",
                               "visit",   "visit",    "book",  "book",  "book",    "allergy", "phone",
                               "address", "register", "alert", "mail",  "message", "add"});
    user.process->after(timeline().random().between(0s, think), [=, this, &user] {
      user.job->start([&user, drawn](Mumps& m) { user.next = hospital::act(m, user.desk, drawn); },
                      [=, this, &user, began = now()](const Result& result) {
                        EXPECT_TRUE(result.ok());
                        user.desk = user.next;
                        if (!user.awaits) note(user.job->counts(), now() - began);
                        repeat(user, action, times - 1, think);
                        --busy_;
                      });
    });
  }
  void note(const Mumps::Counts& counts, Duration took) {
    ++actions_;
    counts_ += counts;
    longest_ = std::max(longest_, took);
    ended_ = now();
  }

  std::deque<User> users_;
  int busy_ = 0;
  int actions_ = 0;
  Mumps::Counts counts_;
  Duration longest_{};
  Time ended_{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Crowds, one_seed());

TEST_P(Crowds, AddRecordsManyAtATime) {
  add_users(128);
  const Figures figures = measure("insert", 5);
  EXPECT_EQ(figures.awaited, 0);
  EXPECT_GT(figures.rate, 6500U);
}

// Each of those really holds the next record's lock, while it waits for the header's.
TEST_P(Crowds, KeepTheirRunsBesideUsersThatAwaitTheirCalls) {
  add_users(128);
  add_users(4, /*awaits=*/true);
  const Figures figures = measure("insert", 5);
  EXPECT_LT(figures.awaited, 0.1);
  EXPECT_GT(figures.rate, 1500U);
}

TEST_P(Crowds, AndBesideRunsThatEndWithTheNextRecordLocked) {
  add_users(128);
  add_users(4, /*awaits=*/false, {.times_its_adds = true});
  const Figures figures = measure("insert", 5);
  EXPECT_LT(figures.awaited, 0.1);
  EXPECT_GT(figures.rate, 300U);
}

TEST_P(Crowds, OrWithTheHeaderLocked) {
  add_users(128);
  add_users(4, /*awaits=*/false, {.times_its_adds = true});
  const Figures figures = measure("add", 5);
  EXPECT_LT(figures.awaited, 0.1);
  EXPECT_GT(figures.rate, 500U);
}

TEST_P(Crowds, AlsoWhenThoseLockTheHeaderFirst) {
  add_users(128);
  add_users(4, /*awaits=*/true);
  const Figures figures = measure("add", 5);
  EXPECT_LT(figures.awaited, 0.1);
  EXPECT_GT(figures.rate, 1000U);
}

TEST_P(Crowds, AndBesideManyOfThem) {
  add_users(96);
  add_users(32, /*awaits=*/true);
  const Figures figures = measure("insert", 4);
  EXPECT_LT(figures.awaited, 0.1);
  EXPECT_GT(figures.rate, 400U);
}

TEST_P(Crowds, AndWhileSomeAreStarved) {
  add_users(128);
  keep_starving(5ms, 70ms);
  const Figures figures = measure("insert", 5);
  EXPECT_LT(figures.awaited, 0.1);
  EXPECT_GT(figures.rate, 450U);
}

TEST_P(Crowds, SaveToSeveralFilesForOnePatient) {
  add_users(64);
  const Figures figures = measure("visit", 5);
  EXPECT_EQ(figures.awaited, 0);
  EXPECT_GT(figures.rate, 600U);
}

TEST_P(Crowds, AuditTheirChangesToOnePatient) {
  add_users(64);
  const Figures figures = measure("phone", 5);
  EXPECT_EQ(figures.awaited, 0);
  EXPECT_GT(figures.rate, 220U);
}

TEST_P(Crowds, SignOnTogether) {
  add_users(400);
  const Figures figures = measure("signon", 1);
  EXPECT_EQ(figures.awaited, 0);
  EXPECT_GT(figures.rate, 6500U);
}

TEST_P(Crowds, AndOutwaitOneWhoHoldsTheHeaderForASecond) {
  add_users(400);
  Caller& clerk = open(0);
  ASSERT_TRUE(call(clerk, Lock{{hospital::header_of("SIGNON")}}).ok());
  agent(0).after(1s, [&] { start(clerk, UnlockAll{}); });
  const Figures figures = measure("signon", 1);
  EXPECT_LT(figures.awaited, 0.1);
  EXPECT_LT(figures.longest, 1300ms);
}

TEST_P(Crowds, AndStayOutOfItsQueueIfThatWasLonger) {
  add_users(400);
  Caller& clerk = open(0);
  ASSERT_TRUE(call(clerk, Lock{{hospital::header_of("SIGNON")}}).ok());
  agent(0).after(4s, [&] { start(clerk, UnlockAll{}); });
  const Figures figures = measure("signon", 1);
  EXPECT_LT(figures.longest, 4300ms);
}

// One of them then holds the record that all hope for, and the others wait for that.
TEST_P(Crowds, AlsoIfEachFirstLocksTheNextRecord) {
  add_users(200);
  Caller& clerk = open(0);
  ASSERT_TRUE(call(clerk, Lock{{hospital::header_of("VITAL")}}).ok());
  agent(0).after(2s, [&] { start(clerk, UnlockAll{}); });
  const Figures figures = measure("insert", 1);
  EXPECT_LT(figures.awaited, 0.1);
  EXPECT_LT(figures.longest, 2700ms);
}

TEST_P(Crowds, AlsoIfTheyHadWrittenBeforeThatLock) {
  add_users(300);
  Caller& clerk = open(0);
  ASSERT_TRUE(call(clerk, Lock{{hospital::header_of("VITAL")}}).ok());
  agent(0).after(1s, [&] { start(clerk, UnlockAll{}); });
  const Figures figures = measure("add", 1);
  EXPECT_LT(figures.awaited, 0.1);
  EXPECT_LT(figures.longest, 1200ms);
}

// Whoever really gets the lock is slow to free it, as on a starved machine. Its queue must not outlive them.
TEST_P(Crowds, AndLeaveNoStreamOfSlowHoldersBehind) {
  add_users(300, /*awaits=*/false, {.lock_timeout = 200ms});
  Caller& clerk = open(0);
  ASSERT_TRUE(call(clerk, Lock{{hospital::header_of("SIGNON")}}).ok());
  agent(0).after(2s, [&] { start(clerk, UnlockAll{}); });
  keep_stalling_awaited_calls(500ms);
  EXPECT_LT(measure("signon", 1, 1s).longest, 3500ms);
}

TEST_P(Crowds, GiveUpOnAHolderWhenTheirTimeoutsEnd) {
  const Key header = hospital::header_of("VITAL");
  ASSERT_TRUE(call(open(0), Lock{{header}}).ok());
  std::vector<Mumps*> jobs;
  for (size_t user = 0; user < 200; ++user) jobs.push_back(&job_at(user % 8));
  size_t ended = 0;
  for (size_t user = 0; user < jobs.size(); ++user) {
    const Duration timeout = user % 3 == 0 ? 1s : 3s;
    const auto program = [=](Mumps& m) {
      if (user % 2 == 0) m.set(Key::of("WAITING", m.job()), "");
      if (!m.lock({header}, timeout)) return;
      m.set(header, std::to_string(std::stoi(m.get(header)) + 1));
      m.unlock({header});
    };
    jobs[user]->start(program, [=, this, &ended, began = now()](const Result& /*result*/) {
      EXPECT_GE(now() - began, shortened_for_drift(timeout));
      EXPECT_LT(now() - began, timeout + 700ms);
      ++ended;
    });
  }
  EXPECT_TRUE(run_until([&] { return ended == jobs.size(); }, 15s));
}

TEST_P(Crowds, SaveAllThatAHospitalDoes) {
  for (int64_t user = 1; user <= 80; ++user)
    add_users(1, /*awaits=*/false, {.user = user, .patient = 1000 * user});
  const Figures figures = measure("", 3);
  EXPECT_LT(figures.awaited, 0.1);
}

TEST_P(Crowds, FindPlacesInALogThatIsKeyedByTheTime) {
  add_users(120);
  const Figures figures = measure("arrive", 1, 1s);
  EXPECT_LT(figures.longest, 100ms);
}

}  // namespace
}  // namespace larch::sim
