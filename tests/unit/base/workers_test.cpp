#include "base/threads/workers.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <latch>

namespace larch {
namespace {

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // They can't bear a limit on addresses.
[[noreturn]] void start_too_many_threads() {
  rlim_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  const rlim_t most = pages * getpagesize() + (64 << 20);
  const rlimit limit{most, most};
  setrlimit(RLIMIT_AS, &limit);
  alarm(60);
  std::atomic<int> done = 0;
  Chores chores({.name = "many", .threads = 1000});
  for (int job = 0; job < 1000; ++job) {
    chores.submit([&] {
      std::this_thread::sleep_for(5ms);
      ++done;
    });
  }
  chores.wait_until_idle();
  _exit(done == 1000 ? 0 : 1);
}

TEST(Workers, DoEveryJobThoughOnlySomeThreadsCanStart) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(start_too_many_threads(), testing::ExitedWithCode(0), "");
}
#endif

int threads_named(std::string_view wanted) {
  int count = 0;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(thread.path() / "comm") >> name;
    count += name == wanted ? 1 : 0;
  }
  return count;
}

TEST(Workers, StartOneThreadMoreThanWereEverBusyUpToTheirLimit) {
  Chores chores({.name = "on-demand", .threads = 8, .niceness = 1});
  const int niceness = std::min(getpriority(PRIO_PROCESS, 0) + 1, 19);
  for (const int jobs : {1, 5, 8}) {
    std::latch together(jobs);
    for (int job = 0; job < jobs; ++job) {
      chores.submit([&] {
        EXPECT_EQ(getpriority(PRIO_PROCESS, 0), niceness);
        together.arrive_and_wait();
      });
    }
    chores.wait_until_idle();
    EXPECT_EQ(threads_named("on-demand"), std::min(jobs + 1, 8));
  }
}

TEST(Workers, AJobBehindOneThatBlocksGetsAThreadOfItsOwn) {
  std::promise<void> second_ran;
  std::atomic<int> done = 0;
  Workers<Task> workers({.name = "test", .threads = 2, .batch = 1, .patience = 1ms}, [&](auto& tasks) {
    tasks.front()();
    ++done;
  });
  const auto wait_until_done = [&](int count) {
    while (done < count) {
      workers.poll(BootClock::now());
      std::this_thread::yield();
    }
  };
  for (int quick = 1; quick <= 100; ++quick) {
    workers.submit([] {});
    wait_until_done(quick);
  }
  std::future_status status{};
  workers.submit([&] { status = second_ran.get_future().wait_for(60s); });
  workers.submit([&] { second_ran.set_value(); });
  wait_until_done(102);
  EXPECT_EQ(status, std::future_status::ready);
}

TEST(Chores, TheOldestIsDroppedWhenTooManyWait) {
  std::promise<void> begun;
  std::promise<void> may_end;
  std::vector<int> ran;
  Chores chores({.name = "test", .most_waiting = 2});
  chores.submit([&] {
    begun.set_value();
    may_end.get_future().wait();
  });
  begun.get_future().wait();
  for (const int number : {1, 2, 3}) chores.submit([&ran, number] { ran.push_back(number); });
  may_end.set_value();
  chores.wait_until_idle();
  EXPECT_EQ(ran, (std::vector{2, 3}));
}

}  // namespace
}  // namespace larch
