#include "unit/client/client_fixture.h"

namespace larch::client {
namespace {

class LineTest : public ClientTest, public testing::WithParamInterface<bool> {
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
INSTANTIATE_TEST_SUITE_P(WithLocksOfTheirOwn, LineTest, testing::Bool());

TEST_P(LineTest, ALongLineIsServedInOrder) {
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

}  // namespace
}  // namespace larch::client
