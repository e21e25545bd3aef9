#include "unit/client/client_fixture.h"

namespace larch::client {
namespace {

class LineTest : public ClientTest {
 protected:
  void make(uint64_t task, Command command) {
    const ActingFor holder(Holder{{task}});
    session_->execute(std::move(command), [this, task](const Result& result) {
      ASSERT_TRUE(result.ok());
      last_answered_ = task;
    });
    for (auto asked = sent<wire::Request>(); !asked.empty(); asked = sent<wire::Request>()) {
      for (const wire::Request& request : asked) reply(request.number.value);
    }
  }

  uint64_t last_answered_ = 0;
};

class LongLine : public LineTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(WithLocksOfTheirOwn, LongLine, testing::Bool());

TEST_P(LongLine, ALongLineIsServedInOrder) {
  constexpr int64_t kTasks = 40'000;
  start();
  for (int64_t task = 1; task <= kTasks; ++task) {
    if (GetParam()) make(task, Lock{{Key::of("OWN", task)}});
    make(task, Lock{{key_}});
  }
  for (uint64_t task = 1; task < kTasks; ++task) {
    make(task, Unlock{{key_}});
    ASSERT_EQ(last_answered_, task + 1);
  }
}

TEST_F(LineTest, ReadersThatCannotWaitPassAnEditorOnlyForASecond) {
  const Lock shared{{key_}, LockMode::shared};
  start();
  make(1, shared);
  make(2, Lock{{key_}});
  for (const uint64_t reader : {3, 4}) {
    const ActingFor holder({{reader}, /*is_caller=*/false});
    session_->execute(shared, record());
    run(2s);
  }
  EXPECT_THAT(statuses_, testing::ElementsAre(Status::ok, Status::deadlock));
}

TEST_F(LineTest, AFailureThatOnlyAnotherHolderHasHeardOfStillStopsItsOwn) {
  start();
  Session& queue = session_->queue();
  const auto write_and_read_result = [&] {
    set();
    run();
    queue.hear({queue.last_serial(), true}, statuses_.back());
  };
  queue.add(Command(Lock{{key_}}), nullptr, {.ticket = std::weak_ptr<const void>()});
  run();
  reply(1, {Status::lock_timeout});
  {
    const ActingFor other(Holder{{1}});
    write_and_read_result();
  }
  write_and_read_result();
  EXPECT_THAT(statuses_, testing::ElementsAre(Status::aborted, Status::aborted));
  set();
  EXPECT_THAT(numbers_sent(), testing::ElementsAre(1, 2));
}

TEST_F(LineTest, ACoveredLockNeedsTheRightToo) {
  start();
  make(1, Lock{{key_}});
  receive(wire::Limited{"read all"});
  const ActingFor holder(Holder{{1}});
  session_->execute(Lock{{key_.child(1)}}, record());
  EXPECT_THAT(numbers_sent(), testing::ElementsAre(2));
}

TEST_F(LineTest, AViewThatIsGivenUpMayBeAskedForAgain) {
  start({.give_up_after = 1s});
  session_->execute(OpenView{}, record());
  run(2s);
  EXPECT_THAT(statuses_, testing::ElementsAre(Status::unavailable));
}

}  // namespace
}  // namespace larch::client
