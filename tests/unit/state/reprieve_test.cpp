#include "driver.h"
#include "state/restore.h"
#include "tree/job_locks.h"

namespace larch::state {
namespace {

struct Reprieves : testing::Test {
  Reprieves() { driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}}); }

  Client start_job(bool wants = true) {
    const uint32_t number = kFirstJob + jobs++;
    const wire::Open open{.nonce = number, .secret = number, .wants_reprieves = {wants}};
    Client job{{driver.ask<wire::Opened>(open).session, number}};
    EXPECT_EQ(driver.status(job, exclusive(job_lock(number))), Status::ok);
    return job;
  }
  std::optional<SessionInfo> listed(const Client& client) {
    for (const SessionInfo& each : driver.machine().sessions({})) {
      if (each.id == client.id()) return each;
    }
    return std::nullopt;
  }
  Status try_lock(const Key& name) {
    Client rival = driver.open();
    return driver.status(rival, Lock{{name}, LockMode::shared, 0ms});
  }

  const Key chart = Key::of("PAT", 7);
  Driver driver;
  uint32_t jobs = 0;
};

TEST_F(Reprieves, AJobKeepsItsNumberForFifteenMinutesAndThenGoesOn) {
  Client job = start_job();
  const Client plain = start_job(/*wants=*/false);
  driver.pass(10s);
  EXPECT_FALSE(listed(plain));
  driver.restart();
  driver.pass(15min);
  EXPECT_TRUE(listed(job).value().silent);
  EXPECT_EQ(try_lock(job_lock(kFirstJob)), Status::lock_timeout);
  EXPECT_EQ(driver.status(job, Set{chart, "x"}), Status::ok);
  EXPECT_FALSE(listed(job).value().silent);
}

TEST_F(Reprieves, TheyRunOutUnlessItIsHeard) {
  Client dead = start_job();
  const Client heard = start_job();
  driver.pass(8min);
  driver.pass(kMaxTick, {heard});
  driver.restart();
  driver.pass(8min);
  EXPECT_TRUE(listed(heard));
  EXPECT_EQ(try_lock(job_lock(kFirstJob)), Status::ok);
  EXPECT_EQ(driver.status(dead, Set{chart, "x"}), Status::expired);
}

TEST_F(Reprieves, TheyEndWithItsProcessButOnlyAtTheWordOfOneWhoHasItsSecret) {
  const Client dead = start_job();
  const Client slandered = start_job();
  driver.pass(1min);
  driver.ask<wire::Pong>(wire::Ping{.dead = {{{dead.id(), kFirstJob}, {slandered.id(), 1}}}});
  driver.pass(10s);
  EXPECT_EQ(try_lock(job_lock(kFirstJob)), Status::ok);
  EXPECT_TRUE(listed(slandered).value().silent);
}

TEST_F(Reprieves, NeitherAHolderNorAWaiterGetsOne) {
  Client holder = start_job();
  Client sharer = start_job();
  Client waiter = start_job();
  Client other = driver.open();
  driver.call(holder, exclusive(chart));
  driver.call(sharer, shared(job_lock(kLastJob)));
  driver.call(other, exclusive(Key::of("B")));
  EXPECT_FALSE(driver.send(waiter, Lock{{Key::of("B")}}));
  driver.pass(10s, {other});
  for (const Client& each : {holder, sharer, waiter}) EXPECT_FALSE(listed(each));
  EXPECT_TRUE(driver.call(other, exclusive(chart)).flag);
}

TEST_F(Reprieves, OneLockThatIsNoJobsNumberCounts) {
  Client job = start_job();
  driver.call(job, UnlockAll{});
  driver.call(job, exclusive(chart));
  driver.pass(10s);
  EXPECT_FALSE(listed(job));
}

TEST_F(Reprieves, ALockThatArrivesLateLastsOneWholeLease) {
  Client job = start_job();
  driver.pass(19s);
  EXPECT_EQ(driver.status(job, exclusive(chart)), Status::ok);
  driver.pass(10s - kMaxTick);
  EXPECT_TRUE(listed(job));
  driver.pass(kMaxTick);
  EXPECT_FALSE(listed(job));
}

TEST_F(Reprieves, ARepeatedWriteGetsItsFirstReply) {
  const Client job = start_job();
  const wire::Request request = job.request(Increment{chart});
  driver.apply({{kAttachment, request}});
  driver.pass(1min);
  EXPECT_EQ(driver.ask<wire::Reply>(request).result.value, "1");
  EXPECT_EQ(driver.get(chart), "1");
}

TEST_F(Reprieves, AnOperatorsOrderEndsThem) {
  Client job = start_job();
  driver.pass(21s);
  driver.apply({{kAttachment, EndSession{job.id()}}});
  driver.pass(5s, {job});
  driver.call(job, Set{chart, "x"});
  driver.pass(5s, {job});
  EXPECT_FALSE(listed(job));
}

TEST_F(Reprieves, SoDoesANewEpoch) {
  Client job = start_job();
  driver.pass(21s);
  driver.apply_entry({.starts_term = true, .forced_at = std::chrono::sys_seconds(500'000h)});
  EXPECT_EQ(driver.status(job, Set{chart, "x"}), Status::expired);
  driver.pass(10s);
  EXPECT_FALSE(listed(job));
}

TEST_F(Reprieves, SoDoesARestore) {
  Client job = start_job();
  driver.pass(21s);
  begin_anew(driver.memory(), driver.memory().bookmark(), 0);
  driver.restart();
  EXPECT_EQ(driver.status(job, Set{chart, "x"}), Status::unknown_session);
  EXPECT_EQ(try_lock(job_lock(kFirstJob)), Status::ok);
}

TEST_F(Reprieves, AStopWaitsForTheJobsReturn) {
  const Client job = start_job();
  const wire::Ping ping{.tag = {1}, .sessions = {job.credentials}, .takes_signals = {true}};
  driver.ask<wire::Pong>(ping);
  driver.pass(1min);
  Client sender = driver.open();
  EXPECT_TRUE(driver.call(sender, SignalJob{kFirstJob, JobSignal::stop}).flag);
  EXPECT_EQ(driver.ask<wire::Pong>(ping).signals.at(0).counts, (wire::SignalCounts{.stops = 1}));
}

}  // namespace
}  // namespace larch::state
