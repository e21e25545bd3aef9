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
  warmers.warm_in_turns(
      touches(10'000),
      [&](const state::Touch& /*touch*/, size_t /*position*/) {
        if (made++ < Warmers::kThreads) all_waiting.arrive_and_wait();
      },
      [&](std::vector<state::Touch>&& /*touches*/) { done.set_value(made); });
  EXPECT_EQ(done.get_future().get(), 10'000);
}

TEST(Warmers, ShareOutAShortListOnceOneOfItsTouchesHasBeenSlow) {
  Warmers warmers;
  const auto warm = [&](size_t count, const Warmers::Make& make) {
    const auto done = std::make_shared<std::promise<void>>();
    std::future<void> future = done->get_future();
    warmers.warm_in_turns(touches(count), make,
                          [done](std::vector<state::Touch>&& /*touches*/) { done->set_value(); });
    return future.wait_for(60s);
  };
  ASSERT_EQ(warm(1, [](const state::Touch& /*touch*/, size_t /*position*/) {}), std::future_status::ready);
  std::latch the_rest(7);
  const auto slow = [&](const state::Touch& /*touch*/, size_t position) {
    position == 0 ? std::this_thread::sleep_for(1ms) : the_rest.arrive_and_wait();
  };
  EXPECT_EQ(warm(8, slow), std::future_status::ready);
}

TEST(Warmers, LetAShortListPassALongOne) {
  constexpr size_t kLong = 1000;
  std::counting_semaphore<> disk(0);
  std::promise<void> short_done;
  std::promise<void> long_done;
  Warmers warmers;
  warmers.warm_in_turns(
      touches(kLong),
      [&](const state::Touch& /*touch*/, size_t /*position*/) {
        std::this_thread::sleep_for(1ms);
        disk.acquire();
      },
      [&](std::vector<state::Touch>&& /*touches*/) { long_done.set_value(); });
  warmers.warm_in_turns(
      touches(1), [](const state::Touch& /*touch*/, size_t /*position*/) {},
      [&](std::vector<state::Touch>&& /*touches*/) { short_done.set_value(); });
  disk.release(2);
  EXPECT_EQ(short_done.get_future().wait_for(60s), std::future_status::ready);
  disk.release(kLong);
  long_done.get_future().wait();
}

// The first list has one touch more than there are threads, and the second must not pass it.
TEST(Warmers, BeginEveryTouchOfAnOrderedListBeforeTheNextList) {
  std::latch first_begun(Warmers::kThreads);
  std::counting_semaphore<> disk(0);
  std::atomic<size_t> begun = 0;
  std::promise<size_t> begun_before_second;
  Warmers warmers;
  warmers.warm_in_order(touches(Warmers::kThreads + 1),
                        [&](const state::Touch& /*touch*/, size_t /*position*/) {
                          if (begun++ < Warmers::kThreads) first_begun.count_down();
                          disk.acquire();
                        });
  warmers.warm_in_order(touches(1), [&](const state::Touch& /*touch*/, size_t /*position*/) {
    begun_before_second.set_value(begun);
  });
  first_begun.wait();
  disk.release();
  while (begun <= Warmers::kThreads) std::this_thread::yield();
  disk.release();
  EXPECT_EQ(begun_before_second.get_future().get(), Warmers::kThreads + 1);
  disk.release(Warmers::kThreads);
}

}  // namespace
}  // namespace larch::server
