#include <csignal>

#include "sim/scenarios/run_story.h"

namespace larch::sim {
namespace {

using GivenUpLock = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, GivenUpLock, some_seeds());

TEST_P(GivenUpLock, ACancelThatCrossesAnExpiryLeavesTheWarningForTheNextHolder) {
  const Key chart = Key::of("P", 1);
  begin();
  Caller& holder = open(0);
  Caller& waiter = open(1);
  Caller& next = open(0);
  ASSERT_TRUE(call(holder, Lock{{chart}}).ok());
  const Pending wait = start(waiter, Lock{{chart}});
  holder.session().abandon();
  run(kSessionLease - 2s);
  isolate(agent(1));
  waiter.session().cancel_lock();
  run(4s);
  world().heal();
  ASSERT_TRUE(await(wait).ok());
  ASSERT_TRUE(call(waiter, Unlock{{chart}}).ok());

  EXPECT_TRUE(call(next, Lock{{chart}}).flag);
  ASSERT_TRUE(call(next, Unlock{{chart}}).ok());
  EXPECT_FALSE(call(waiter, Lock{{chart}}).flag);
}

using GivenUpRun = RunStory;
INSTANTIATE_TEST_SUITE_P(Seeds, GivenUpRun, some_seeds());

// An interrupt ends the wait for the run's commit, which still takes its lock once the outage is over.
TEST_P(GivenUpRun, LeavesNoLockBehind) {
  const Key chart = Key::of("P", 1);
  begin_with(quiet());
  Mumps& job = job_at(0);
  Caller& next = open(1);
  const Mumps::Program visit = [&](Mumps& m) {
    m.lock({chart});
    m.hang(1ms);
    m.unlock({chart});
  };
  finish(job, visit);
  run(200ms);
  agent(0).pause();
  const Pending pending = launch(job, visit);
  run(100ms);
  job.signal(SIGUSR1);
  run(1500ms);
  agent(0).resume();
  ASSERT_TRUE(await(pending).ok());
  EXPECT_GT(job.counts().rewinds, 0);
  EXPECT_TRUE(call(next, Lock{{chart}, LockMode::exclusive, 1s}).ok()) << "the lock was left behind";
}

}  // namespace
}  // namespace larch::sim
