#include "base/threads/workers.h"

#include <gtest/gtest.h>

#include <future>

namespace larch {
namespace {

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
