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
