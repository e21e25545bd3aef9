#include "net/loop.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

namespace larch::net {
namespace {

TEST(Loop, NoWakeUpIsLostAndTasksKeepTheirOrder) {
  for (const Duration spin : {0us, 20us}) {
    Loop loop({.spin = spin});
    std::thread runner([&] { loop.run(); });
    int done = 0;
    for (int count = 0; count < 5000; ++count) {
      const auto ran = std::make_shared<std::promise<void>>();
      loop.post([&, count] { EXPECT_EQ(done++, count); });
      loop.post([ran] { ran->set_value(); });
      ran->get_future().wait();
    }
    loop.stop();
    runner.join();
    EXPECT_EQ(done, 5000);
  }
}

TEST(Loop, TasksPostedBeforeAStopStillRun) {
  Loop loop;
  bool ran = false;
  loop.post([&] { ran = true; });
  loop.stop();
  loop.run();
  EXPECT_TRUE(ran);
}

TEST(Loop, APollMayAddAndRemovePollers) {
  struct Counter : Loop::Poller {
    Instant poll(Instant /*now*/) override {
      if (++polls == 1 && first_poll) first_poll();
      return kNever;
    }
    int polls = 0;
    std::function<void()> first_poll;
  };
  Loop loop;
  std::vector<Counter> pollers(40);
  for (size_t i = 0; i < 4; ++i) loop.add(pollers[i]);
  pollers[1].first_poll = [&] {
    loop.remove(pollers[0]);
    loop.remove(pollers[3]);
    for (size_t i = 4; i < pollers.size(); ++i) loop.add(pollers[i]);
  };
  loop.stop();
  loop.run();
  for (size_t i = 0; i < pollers.size(); ++i) EXPECT_EQ(pollers[i].polls, i == 3 ? 0 : 1) << i;
}

TEST(Loop, APollerIsPolledAtItsDeadlineAndNotInABusyLoop) {
  struct Sleeper : Loop::Poller {
    Instant poll(Instant now) override {
      ++polls;
      if (now >= due) loop.stop();
      return due;
    }
    Loop loop{{.spin = 50us}};
    Instant due = BootClock::now() + 50ms;
    int polls = 0;
  } sleeper;
  sleeper.loop.add(sleeper);
  sleeper.loop.run();
  EXPECT_GE(BootClock::now(), sleeper.due);
  EXPECT_LT(sleeper.polls, 10);
}

TEST(Loop, TimersRepeatAndSignalsArrive) {
  Loop loop;
  int ticks = 0;
  loop.on_signals({SIGUSR1}, [&] { loop.stop(); });
  loop.every(1ms, [&] {
    if (++ticks == 3) raise(SIGUSR1);
  });
  loop.run();
  EXPECT_GE(ticks, 3);
}

}  // namespace
}  // namespace larch::net
