#include "gateway/common/shared_session.h"

#include <gmock/gmock.h>

#include "unit/gateways/fake_cluster.h"

namespace larch::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SharedSessions : public testing::Test {
 protected:
  SharedSessions() {
    const auto shared = std::make_shared<SharedSession>(
        [this](SessionOptions options) {
          joint = std::move(options);
          return cluster.open({});
        },
        std::nullopt);
    first = shared->join({.on_state = [](SessionState) {}, .is_alive = [] { return true; }}, process);
    second = shared->join({.on_state = [](SessionState) {}, .is_alive = [this] { return runs; }}, process);
    rival->execute(lock("busy"), [](const Result&) {});
    cluster.run();
  }

  static Lock lock(const char* name, std::optional<std::chrono::milliseconds> timeout = std::nullopt) {
    return {.names = {Key::of(name)}, .timeout = timeout};
  }
  Callback note(const std::string& call) {
    return [this, call](const Result& result) {
      notes.push_back(call + " " + std::string(name_of(result.status)));
    };
  }
  std::vector<std::string> answers() {
    cluster.run();
    return std::exchange(notes, {});
  }
  FakeCluster::SessionRecord& record() { return cluster.sessions.back(); }

  FakeCluster cluster;
  Process process;
  SessionOptions joint;
  bool runs = true;
  std::vector<std::string> notes;
  std::unique_ptr<AsyncSession> rival = cluster.open({});
  std::unique_ptr<AsyncSession> first, second;
};

TEST_F(SharedSessions, NoUpdateAppliesAfterAnotherRegionsLocksHaveGone) {
  first->execute(lock("a"), note("lock"));
  EXPECT_THAT(answers(), ElementsAre("lock ok"));
  second->execute(Update(Set{Key::of("a"), "late"}), note("set"));
  ASSERT_TRUE(record().locks.contains(Key::of("a")));
  cluster.expire(record());
  EXPECT_THAT(answers(), ElementsAre("set expired"));
  EXPECT_TRUE(cluster.tree.empty());
}

TEST_F(SharedSessions, AWaitMakesWayForAnotherRegionAndThenGoesOn) {
  first->execute(lock("busy"), note("wait"));
  second->execute(lock("free", 0ms), note("try"));
  EXPECT_THAT(answers(), ElementsAre("try ok"));
  rival.reset();
  EXPECT_THAT(answers(), ElementsAre("wait ok"));
}

TEST_F(SharedSessions, ACancelEndsOnlyItsOwnRegionsWait) {
  first->execute(lock("busy"), note("first"));
  second->execute(lock("busy"), note("second"));
  EXPECT_THAT(answers(), IsEmpty());
  second->cancel_lock();
  EXPECT_THAT(answers(), ElementsAre("second cancelled"));
  second->read(Data{Key::of("a")}, note("read"));
  first->cancel_lock();  // While it makes way.
  EXPECT_THAT(answers(), testing::UnorderedElementsAre("read ok", "first cancelled"));
}

TEST_F(SharedSessions, ARefusalIsToldAfterAnotherRegionsGrant) {
  first->execute(lock("busy", 0ms), note("first"));
  second->execute(lock("free", 0ms), note("second"));
  EXPECT_THAT(answers(), ElementsAre("second ok", "first lock_timeout"));
}

TEST_F(SharedSessions, ARegionThatLeavesALockUndecidedExpiresItsProcess) {
  first->execute(lock("free"), note("lock"));
  first->abandon();
  first.reset();
  EXPECT_THAT(answers(), IsEmpty());
  EXPECT_TRUE(process.expired);
  second.reset();
  EXPECT_TRUE(record().abandoned);
}

TEST_F(SharedSessions, ItLastsWhileAllItsRegionsRunAndClosesWithTheLast) {
  EXPECT_TRUE(joint.is_alive());
  runs = false;
  EXPECT_FALSE(joint.is_alive());
  second->read(Data{Key::of("a")}, note("second"));
  first->read(Data{Key::of("a")}, note("first"));
  second.reset();
  EXPECT_THAT(answers(), ElementsAre("first ok"));
  EXPECT_FALSE(process.expired);
  first.reset();
  EXPECT_EQ(record().state, SessionState::closed);
}

}  // namespace
}  // namespace larch::gateway
