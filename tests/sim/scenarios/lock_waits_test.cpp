#include <csignal>
#include <span>

#include "sim/scenarios/run_story.h"

// M programs wait for a name that somebody really holds.
namespace larch::sim {
namespace {

class LockWaits : public RunStory {
 protected:
  struct Clerk {
    Mumps* job = nullptr;
    Time began{};
    std::optional<Time> ended;
    Status status = Status::ok;
    bool got = false;
  };

  void SetUp() override { begin_in(kNewestFormat); }
  void begin_in(uint32_t format) {
    sim::Setup setup = quiet();
    setup.agents = kAgents;
    setup.format = format;
    begin_with(setup);
    holder = &open(0);
  }
  void hire(size_t count) {
    while (clerks.size() < count) clerks.push_back({&job_at(clerks.size() % kAgents)});
  }
  void hold() { ASSERT_TRUE(call(*holder, Lock{{header}}).ok()); }
  void let_go() { ASSERT_TRUE(call(*holder, UnlockAll{}).ok()); }
  // It adds its $JOB to the log, under the header's lock.
  void sign(Clerk& clerk, std::optional<Duration> timeout = {}) {
    play(clerk, [=, this, &clerk](Mumps& m) {
      if (!(clerk.got = m.lock({header}, timeout))) return;
      m.set(header, m.get(header) + fmt::format("{};", m.job()));
      m.unlock({header});
    });
  }
  void play(Clerk& clerk, Mumps::Program program) {
    clerk = {clerk.job, now()};
    clerk.job->start(std::move(program), [this, &clerk](const Result& result) {
      clerk.ended = now();
      clerk.status = result.status;
    });
  }
  bool all_end_within(Duration limit) {
    return run_until(
        [this] { return std::ranges::all_of(clerks, [](const Clerk& each) { return !!each.ended; }); },
        limit);
  }
  std::string jobs_in_order() const {
    std::string jobs;
    for (const Clerk& clerk : clerks) jobs += fmt::format("{};", clerk.job->job());
    return jobs;
  }
  void expect_all_time_out_after(Duration timeout, Duration slack) {
    ASSERT_TRUE(all_end_within(2 * timeout));
    for (const Clerk& clerk : clerks) {
      EXPECT_FALSE(clerk.got);
      EXPECT_LT(*clerk.ended - clerk.began, timeout + slack);
    }
  }
  static Pending start_claim(Caller& caller, const Claim& claim) {
    auto answer = std::make_shared<std::optional<Result>>();
    caller.queue().add(Read(claim), into(answer), {});
    return answer;
  }
  void take_slow_turn_at(const Key& node) {
    ASSERT_TRUE(await(start_claim(open(1), {.reads = {Span::node(node)}, .hold = 1300ms})).ok());
  }
  // For as long as any clerk waits.
  void take_turns(Caller& rival) {
    rival.execute(Lock{{header}}, [this, &rival](const Result& /*grant*/) {
      agent(0).after(400ms, [this, &rival] {
        rival.execute(UnlockAll{}, [this, &rival](const Result& /*freed*/) {
          if (!std::ranges::all_of(clerks, &Clerk::got)) take_turns(rival);
        });
      });
    });
  }

  static constexpr size_t kAgents = 4;
  const Key header = Key::of("FILE", 0);
  Caller* holder = nullptr;
  std::vector<Clerk> clerks;  // All are hired before any plays.
};
INSTANTIATE_TEST_SUITE_P(Seeds, LockWaits, some_seeds());

TEST_P(LockWaits, HoldersThatTakeTurnsStarveNobody) {
  hire(12);
  take_turns(*holder);
  take_turns(open(1));
  for (Clerk& clerk : clerks) {
    run(70ms);
    sign(clerk, 2s);
  }
  ASSERT_TRUE(all_end_within(3s));
  EXPECT_TRUE(std::ranges::all_of(clerks, &Clerk::got));
  run(1s);
}

TEST_P(LockWaits, ThoseWhoAreGrantedTogetherGoInTheirOrderAndBeforeALaterCall) {
  hire(24);
  hold();
  run(400ms);
  for (Clerk& clerk : clerks) {
    sign(clerk);
    run(50ms);
  }
  Caller& later = open(1);
  const Pending grant = start(later, Lock{{header}});
  run(50ms);
  let_go();
  ASSERT_TRUE(await(grant).ok());
  EXPECT_EQ(call(later, Get{header}).value, jobs_in_order()) << "they went out of order";
  ASSERT_TRUE(call(later, UnlockAll{}).ok());
  ASSERT_TRUE(all_end_within(1s));
  for (const Clerk& clerk : clerks) EXPECT_EQ(clerk.job->counts().awaited, 0);
}

TEST_P(LockWaits, OneThatKeepsTheLockAfterAllLosesNobodyTheirPlace) {
  hire(8);
  hold();
  run(400ms);
  play(clerks[0], [this](Mumps& m) {
    m.lock({header});
    if (m.has(a)) m.hang(1s);
    m.set(header, fmt::format("{};", m.job()));
    m.unlock({header});
  });
  for (Clerk& clerk : std::span(clerks).subspan(1)) {
    run(50ms);
    sign(clerk);
  }
  run(50ms);
  Caller& later = open(1);
  const Pending grant = start(later, Lock{{header}});
  ASSERT_TRUE(call(*holder, set(a, "1")).ok());
  let_go();
  ASSERT_TRUE(await(grant).ok());
  EXPECT_EQ(call(later, Get{header}).value.value().size(), jobs_in_order().size());
  ASSERT_TRUE(call(later, UnlockAll{}).ok());
  ASSERT_TRUE(all_end_within(1s));
}

TEST_P(LockWaits, AndTheOthersThenTimeOutOnTimeInTheQueue) {
  hire(6);
  Mumps& signer = job_at(0);
  hold();
  run(400ms);
  const Pending signing = launch(signer, [this](Mumps& m) {
    m.lock({header});
    if (m.has(a)) m.hang(8s);
    m.unlock({header});
  });
  run(100ms);
  for (Clerk& clerk : clerks) sign(clerk, 4s);
  run(1s);
  ASSERT_TRUE(call(*holder, set(a, "1")).ok());
  let_go();
  run(2s);
  for (const Clerk& clerk : clerks) ASSERT_LT(clerk.job->counts().rewinds, 6);
  expect_all_time_out_after(4s, 500ms);
  EXPECT_TRUE(await(signing, 8s).ok());
}

TEST_P(LockWaits, AnInterruptLeavesTheTimeoutRunning) {
  hire(12);
  hold();
  for (Clerk& clerk : clerks) sign(clerk, 4s);
  run(3s);
  for (Clerk& clerk : clerks) clerk.job->signal(SIGUSR1);
  expect_all_time_out_after(4s, 500ms);
}

TEST_P(LockWaits, SoDoesAFailover) {
  hire(12);
  hold();
  for (Clerk& clerk : clerks) sign(clerk, 6s);
  run(3s);
  leader().cut_power();
  expect_all_time_out_after(6s, 1s);
}

TEST_P(LockWaits, ControlCEndsEveryWaitAtOnce) {
  hire(12);
  hold();
  for (Clerk& clerk : clerks) sign(clerk);
  run(2s);
  for (Clerk& clerk : clerks) clerk.job->signal(SIGINT);
  ASSERT_TRUE(all_end_within(300ms));
  for (const Clerk& clerk : clerks) EXPECT_EQ(clerk.status, Status::cancelled);
}

TEST_P(LockWaits, AlsoAsItsBerthComesWhichIsThenGivenBack) {
  hire(40);
  hold();
  for (Clerk& clerk : clerks) sign(clerk);
  run(1s);
  const Pending freed = start(*holder, UnlockAll{});
  for (Clerk& clerk : clerks) {
    run(200us);
    if (!clerk.ended) clerk.job->signal(SIGINT);
  }
  ASSERT_TRUE(all_end_within(3s));
  // One may have been interrupted under the lock itself.
  for (Clerk& clerk : clerks) play(clerk, &Mumps::unlock_all);
  ASSERT_TRUE(all_end_within(1s));
  EXPECT_TRUE(call(*holder, Lock{{header}, LockMode::exclusive, 1s}).ok()) << "a berth was kept";
}

// Its first try waits behind another's turn for longer than the timeout, and the name is taken meanwhile.
TEST_P(LockWaits, ATimeoutBeginsOnlyOnceTheNameIsFoundBusy) {
  hire(1);
  take_slow_turn_at(header);
  sign(clerks[0], 1s);
  run(1100ms);
  hold();
  run(700ms);
  let_go();
  ASSERT_TRUE(all_end_within(1s));
  EXPECT_TRUE(clerks[0].got);
}

TEST_P(LockWaits, NorWhileItsOwnEarlierWritesWait) {
  hire(1);
  hold();
  run(400ms);
  // So its next run ends at that LOCK.
  play(clerks[0], [this](Mumps& m) { m.lock({header}, 100ms); });
  ASSERT_TRUE(all_end_within(1s));
  take_slow_turn_at(a);
  play(clerks[0], [this](Mumps& m) {
    m.set(a, "1");
    m.lock({header}, 1s);
  });
  EXPECT_TRUE(all_end_within(5s));
}

TEST_P(LockWaits, ADeadlockInACrowdIsFoundAtOnce) {
  hire(12);
  hold();
  for (Clerk& clerk : std::span(clerks).subspan(1)) sign(clerk);
  run(2s);
  play(clerks[0], [this](Mumps& m) {
    m.lock({a});
    m.hang(1ms);
    m.lock({header});
    m.unlock_all();
  });
  run(100ms);
  EXPECT_EQ(await(start(*holder, Lock{{a}}), 200ms).status, Status::deadlock);
  let_go();
  EXPECT_TRUE(all_end_within(1s));
}

TEST_P(LockWaits, ALockThatRepeatsATimeoutCostsOneCall) {
  hire(1);
  hold();
  play(clerks[0], [this](Mumps& m) {
    while (!m.lock({header}, 500ms)) continue;
    m.set(header, "1");
    m.unlock({header});
  });
  run(10s);
  let_go();
  ASSERT_TRUE(all_end_within(1s));
  const Mumps::Counts counts = clerks[0].job->counts();
  EXPECT_GE(counts.berths, 19);
  EXPECT_LE(counts.berths, 21);
  EXPECT_LE(counts.dozes, 25);
  EXPECT_LE(counts.rewinds, 2);
  EXPECT_LE(counts.waits() - counts.berths, 5);
}

TEST_P(LockWaits, AndOneForAnotherNameIsStillARun) {
  hire(1);
  hold();
  play(clerks[0], [this](Mumps& m) {
    EXPECT_TRUE(m.lock({header}, 500ms) || m.lock({a}, 500ms));
    m.unlock_all();
  });
  ASSERT_TRUE(all_end_within(2s));
  EXPECT_EQ(clerks[0].job->counts().awaited, 0);
}

TEST_P(LockWaits, EveryWaitSleepsThroughAnOutage) {
  hire(4);
  hold();
  sign(clerks[0]);
  sign(clerks[1], 3s);
  run(1s);
  for (ServerProcess& server : world().servers()) server.kill();
  play(clerks[2], [this](Mumps& m) { m.set(a, "1"); });
  play(clerks[3], [this](Mumps& m) { m.get(b); });
  run(30s);
  for (const Clerk& clerk : clerks) {
    EXPECT_GT(clerk.job->counts().dozes, 0);
    EXPECT_LT(clerk.job->counts().dozes, 12);
  }
  for (ServerProcess& server : world().servers()) server.start();
  leader();
  let_go();
  EXPECT_TRUE(all_end_within(3s));
}

class LockWaitsInAnOldFormat : public LockWaits {
  void SetUp() override { begin_in(state::kFormat8); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LockWaitsInAnOldFormat, some_seeds());

TEST_P(LockWaitsInAnOldFormat, TakeTheLockItselfInTheirOrder) {
  hire(12);
  hold();
  run(400ms);
  for (Clerk& clerk : clerks) {
    sign(clerk);
    run(50ms);
  }
  let_go();
  ASSERT_TRUE(all_end_within(1s));
  EXPECT_EQ(value_of(header), jobs_in_order());
  EXPECT_EQ(tally("berths granted"), 0U);
}

// A process of 0.10.0 takes the lock itself if its claim's answer says that the name is taken.
class ClaimsOfOldProcesses : public LockWaits {
 protected:
  std::vector<Pending> claim(size_t count, Duration patience) {
    Claim claim{.hold = 100ms, .is_of_run = true, .starts_early = true};
    claim.locks = {{.name = header, .is_brief = true, .patience = patience}};
    std::vector<Caller*> callers;
    while (callers.size() < count) callers.push_back(&open(callers.size() % kAgents));
    std::vector<Pending> answers;
    answers.reserve(count);
    for (Caller* caller : callers) answers.push_back(start_claim(*caller, claim));
    return answers;
  }
  static ptrdiff_t count_told(const std::vector<Pending>& answers, bool is_taken) {
    return std::ranges::count_if(answers, [&](const Pending& answer) {
      return *answer && codec::decode<wire::Claimed>(answer->value().value.value()).taken.empty() != is_taken;
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ClaimsOfOldProcesses, some_seeds());

TEST_P(ClaimsOfOldProcesses, OutwaitAHolderButForAFewHeads) {
  hold();
  const std::vector<Pending> answers = claim(100, 1h);
  run(4s);
  EXPECT_EQ(count_told(answers, /*is_taken=*/true), 4);
  let_go();
  run(300ms);
  EXPECT_EQ(count_told(answers, /*is_taken=*/false), 96);
}

TEST_P(ClaimsOfOldProcesses, AreAnsweredWhenTheirTimeoutsEnd) {
  hold();
  const std::vector<Pending> answers = claim(100, 2s);
  run(1900ms);
  EXPECT_LT(count_told(answers, /*is_taken=*/true), 5);
  run(600ms);
  EXPECT_EQ(count_told(answers, /*is_taken=*/true), 100);
}

}  // namespace
}  // namespace larch::sim
