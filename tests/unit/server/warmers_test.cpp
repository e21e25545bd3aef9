#include "daemon/warmers.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <semaphore>

namespace larch::server {
namespace {

std::vector<state::Touch> touches(size_t count) { return std::vector<state::Touch>(count); }

TEST(Warmers, MakeTheTouchesOfOneListAtOnceAndEachOnlyOnce) {
  std::latch all_waiting(Warmers::kThreads);
  std::atomic<size_t> made = 0;
  std::promise<size_t> done;
  Warmers warmers;
  warmers.submit({touches(10'000),
                  [&](const state::Touch& /*touch*/) {
                    if (made++ < Warmers::kThreads) all_waiting.arrive_and_wait();
                  },
                  [&](std::vector<state::Touch>&& /*touches*/) { done.set_value(made); }});
  EXPECT_EQ(done.get_future().get(), 10'000);
}

TEST(Warmers, LetAShortListPassALongOne) {
  constexpr size_t kLong = 1000;
  std::counting_semaphore<> disk(0);
  std::promise<void> short_done;
  std::promise<void> long_done;
  Warmers warmers;
  warmers.submit({touches(kLong),
                  [&](const state::Touch& /*touch*/) {
                    std::this_thread::sleep_for(1ms);
                    disk.acquire();
                  },
                  [&](std::vector<state::Touch>&& /*touches*/) { long_done.set_value(); }});
  warmers.submit({touches(1), [](const state::Touch& /*touch*/) {},
                  [&](std::vector<state::Touch>&& /*touches*/) { short_done.set_value(); }});
  disk.release(2);
  EXPECT_EQ(short_done.get_future().wait_for(60s), std::future_status::ready);
  disk.release(kLong);
  long_done.get_future().wait();
}

}  // namespace
}  // namespace larch::server
