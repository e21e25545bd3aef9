#include "driver.h"
#include "tree/job_locks.h"

namespace larch::state {
namespace {

constexpr uint32_t kJob = 12'345'678;
constexpr wire::Route kRoute{5};

struct Jobs : testing::Test {
  Jobs() { driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}}); }

  wire::Pong ping(const Client& client, bool takes_signals = true, wire::Route route = kRoute) {
    return driver.ask<wire::Pong>(wire::Ping{route, {1}, {client.credentials}, {takes_signals}});
  }
  Client start_job(uint32_t number) {
    Client job = driver.open();
    ping(job);
    EXPECT_EQ(driver.status(job, exclusive(job_lock(number))), Status::ok);
    return job;
  }
  std::vector<uint32_t> list(Client& client, ListJobs range, size_t& pages) {
    std::vector<uint32_t> jobs;
    for (pages = 1;; ++pages, range.first = jobs.back() + 1) {
      const Result page = driver.call(client, range);
      for (const NodeView& node : page.nodes) jobs.push_back(codec::decode<wire::JobInfo>(node.value).job);
      if (!page.flag) return jobs;
    }
  }

  Driver driver;
};

TEST(JobsInAnOldFormat, AreRefused) {
  Driver driver;
  Client client = driver.open();
  EXPECT_EQ(driver.status(client, SignalJob{kJob}), Status::invalid);
  EXPECT_EQ(driver.status(client, ListJobs{kJob, kJob}), Status::invalid);
}

TEST_F(Jobs, ASignalGoesAtOnceToWhereTheJobLastPinged) {
  const Client job = start_job(kJob);
  Client sender = driver.open();
  ping(job, true, {6});
  EXPECT_TRUE(driver.call(sender, SignalJob{kJob, JobSignal::stop}).flag);
  const auto& pushed = std::get<wire::Pong>(driver.outcome().outgoing.at(0).message);
  EXPECT_EQ(pushed.route, wire::Route{6});
  EXPECT_EQ(pushed.signals.at(0).session, job.id());
  EXPECT_EQ(pushed.signals.at(0).counts, (wire::SignalCounts{.stops = 1}));
}

TEST_F(Jobs, OnlyRootAndItsOwnUserMaySignalOne) {
  const Client job = start_job(kJob);
  Client sender = driver.open();
  const Result listed = driver.call(sender, ListJobs{kJob, kJob});
  const std::string own = codec::decode<wire::JobInfo>((*listed.nodes.begin()).value).owner.user;
  EXPECT_EQ(driver.status(sender, SignalJob{kJob, JobSignal::stop, {"nobody"}}), Status::denied);
  EXPECT_TRUE(ping(job).signals.empty());
  for (const std::string& user : {own, std::string("root")})
    EXPECT_TRUE(driver.call(sender, SignalJob{kJob, JobSignal::stop, {user}}).flag);
}

TEST_F(Jobs, ASignalCountsOnceAndOutlastsARestart) {
  const Client job = start_job(kJob);
  const Client sender = driver.open();
  EXPECT_TRUE(ping(job).signals.empty());
  for (int copy = 0; copy < 2; ++copy) driver.apply({{kAttachment, sender.request(SignalJob{kJob})}});
  driver.restart();
  EXPECT_EQ(ping(job).signals.at(0).counts, (wire::SignalCounts{.interrupts = 1}));
}

TEST_F(Jobs, OneThatCouldNotHearIsNotSignalled) {
  const Client job = start_job(kJob);
  Client sender = driver.open();
  ping(job, /*takes_signals=*/false);
  EXPECT_EQ(driver.status(sender, SignalJob{kJob}), Status::invalid);
  EXPECT_TRUE(ping(job).signals.empty());
}

TEST_F(Jobs, OnlyAnExclusiveHolderIsAJob) {
  Client asker = driver.open();
  Client ended = start_job(kJob + 1);
  driver.call(ended, CloseSession{});
  driver.call(asker, shared(job_lock(kJob)));
  driver.call(asker, exclusive(job_lock(kJob + 2).child(1)));
  for (const uint32_t number : {kJob, kJob + 1, kJob + 2, 0U}) {
    const Result result = driver.call(asker, SignalJob{number});
    EXPECT_TRUE(result.ok() && !result.flag);
  }
  EXPECT_TRUE(driver.call(asker, ListJobs{0, UINT32_MAX}).nodes.empty());
  EXPECT_EQ(driver.machine().sessions({}).at(0).job, 0U);
}

TEST_F(Jobs, AreListedInPages) {
  driver.stop_checking();
  std::vector<uint32_t> numbers;
  for (uint32_t number = kFirstJob; number <= kLastJob; number += 90'000)
    start_job(numbers.emplace_back(number));
  Client asker = driver.open();
  size_t pages = 0;
  EXPECT_EQ(list(asker, {kFirstJob, kLastJob}, pages), numbers);
  EXPECT_GT(pages, 1U);
  EXPECT_EQ(list(asker, {numbers[7], numbers[7]}, pages), std::vector{numbers[7]});
  EXPECT_EQ(driver.machine().sessions({}).at(7).job, numbers[7]);
}

}  // namespace
}  // namespace larch::state
