#include "unit/client/client_fixture.h"

namespace larch::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using EndedSession = ClientTest;

TEST_F(EndedSession, OneWhoseBatchFailedTellsTheClusterWhenItsProgramLetsGo) {
  start();
  Command write = Set{key_, "value"};
  ASSERT_TRUE(session_->try_execute(write, Deferral::yes));
  run(10ms);
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
  reply(1, {Status::limit});
  EXPECT_EQ(session_->state(), SessionState::expired);
  EXPECT_THAT(numbers_sent(), IsEmpty());
  session_.reset();
  EXPECT_TRUE(std::holds_alternative<CloseSession>(sent<wire::Request>().at(0).command));
  reply(2, {Status::expired});
  EXPECT_FALSE(core_->has_sessions());
}

TEST_F(EndedSession, OneWhoseIdAnotherClusterGivesAgainLeavesTheNewSessionItsAnswers) {
  start();
  set();
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
  std::unique_ptr<SessionHandle> old = std::exchange(session_, core_->open({}));
  receive(wire::Opened{.nonce = sent<wire::Open>().at(0).nonce, .session = kSession});
  EXPECT_EQ(old->state(), SessionState::expired);
  old.reset();
  set();
  EXPECT_THAT(numbers_sent(), ElementsAre(1));
  reply(1);
  EXPECT_THAT(statuses_, ElementsAre(Status::outcome_unknown, Status::ok));
}

}  // namespace
}  // namespace larch::client
