#include "sim/scenarios/run_story.h"

namespace larch::sim {
namespace {

// Stores on which the longest run of a job takes a tenth of a second and more to apply.
class BatchJobs : public RunStory {
 protected:
  void SetUp() override {
    begin_with(quiet());
    clerk = &open(0);
    for (ServerProcess& server : world().servers()) server.slow_bytes(5us);
  }
  void TearDown() override {
    is_over = true;
    for (const Pending& job : jobs) EXPECT_TRUE(await(job, 20s).ok());
    RunStory::TearDown();
  }
  void start_jobs(int64_t count, bool read_clock = false) {
    for (int64_t number = 0; number < count; ++number) {
      jobs.push_back(launch(job_at(1), [this, number, read_clock](Mumps& m) {
        for (int64_t node = 0; !is_over; ++node) {
          m.set(Key::of("JOB", number, node % 500),
                std::string(40, static_cast<char>('a' + node / 500 % 26)));
          m.compute(100us);
          ++written;
          // That ends a run. The second leaves one so short that it goes by escrow.
          if (read_clock && (node % 450 == 0 || node % 900 == 1)) m.clock();
        }
      }));
    }
  }
  // The longest of a person's writes.
  Duration work_as_person(Duration span, Duration pause = 100ms, size_t bytes = 10) {
    Duration longest{};
    for (const Time end = now() + span; now() < end && !failed(); run(pause)) {
      const Time began = now();
      EXPECT_TRUE(call(*clerk, Update(Set{Key::of("NOTE"), std::string(bytes, 'x')})).ok());
      EXPECT_TRUE(call(*clerk, Get{Key::of("NOTE")}).ok());
      EXPECT_TRUE(call(*clerk, Merge{Key::of("COPY"), Key::of("NONE")}).ok());  // It must apply to be told.
      longest = std::max(longest, now() - began);
    }
    return longest;
  }

  Caller* clerk = nullptr;
  std::vector<Pending> jobs;
  int64_t written = 0;
  bool is_over = false;
};
INSTANTIATE_TEST_SUITE_P(Seeds, BatchJobs, testing::Values<uint64_t>(1, 2));

TEST_P(BatchJobs, YieldToAPersonAndStillGoOn) {
  start_jobs(3);
  run(1s);
  const int64_t before = written;
  run(2s);
  const int64_t alone = written - before;
  work_as_person(3s);
  written = 0;
  EXPECT_LT(work_as_person(2s), 40ms) << "a person waited for the jobs";
  EXPECT_GT(written, alone / 3);
}

TEST_P(BatchJobs, YieldThoughTheyReadTheClockNowAndThen) {
  start_jobs(3, /*read_clock=*/true);
  work_as_person(4s);
  written = 0;
  // With a pause as long as a whole run takes, the person would always come just at its end. Each of
  // the three calls may now meet the jobs' grains, which take 20 ms.
  EXPECT_LT(work_as_person(4s, 30ms), 70ms) << "a person waited for the jobs";
  EXPECT_GT(written, 3 * 900);
}

TEST_P(BatchJobs, APersonsLargeNotePassesThemWhileTheFollowersLag) {
  for (ServerProcess& server : world().servers()) server.slow_bytes(0us);
  follower(0).stall_store(6s);
  follower(1).stall_store(6s);
  Caller& loader = open(1);
  std::vector<Pending> loads;
  run(1500ms);
  for (int64_t node = 0; node < 12; ++node)
    loads.push_back(start(loader, Update(Set{Key::of("BULK", node), std::string(300'000, 'x')})));
  run(300ms);
  EXPECT_LT(work_as_person(2s, 500ms, 12'000), 40ms);
  EXPECT_FALSE(loads.back()->has_value());
  EXPECT_TRUE(await(loads.back(), 10s).ok());
}

}  // namespace
}  // namespace larch::sim
