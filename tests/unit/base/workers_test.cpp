#include "base/workers.h"

#include <gtest/gtest.h>

#include <future>

namespace larch {
namespace {

using Task = std::function<void()>;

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

}  // namespace
}  // namespace larch
