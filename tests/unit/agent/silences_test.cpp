#include "agent_fixture.h"

namespace larch::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SilentSessions : public AgentTest {
 protected:
  SilentSessions() { start(); }
  void ping(wire::ConnectionId client, uint64_t session) {
    receive(client, wire::Ping{.sessions = {{{session}, 5}}});
  }
  // What a new leader is told after that long.
  std::vector<uint64_t> reported_after(Duration span) {
    now_ += span;
    sent<wire::Attach>(server(2));
    tell(2, ++term_, 2);
    std::vector<uint64_t> sessions;
    const std::vector<wire::Attach> attaches = sent<wire::Attach>(server(2));
    for (const wire::Credentials& session : attaches.at(0).silent) sessions.push_back(session.id.value);
    return sessions;
  }

  uint64_t term_ = 1;
};

TEST_F(SilentSessions, ASessionIsReportedFromALeaseAfterItsLastPingUntilItsNext) {
  receive(client_, wire::OnlyAgent{});
  ping(client_, 7);
  EXPECT_THAT(reported_after(kSessionLease - 1ms), IsEmpty());
  EXPECT_THAT(reported_after(1ms), ElementsAre(7));
  core_->on_close(now_, client_, "gone");
  EXPECT_THAT(reported_after(1min), ElementsAre(7));
  const wire::ConnectionId again = add_client();
  receive(again, wire::OnlyAgent{});
  ping(again, 7);
  EXPECT_THAT(reported_after(1s), IsEmpty());
}

TEST_F(SilentSessions, OneThatMayHaveAnotherAgentNeverIs) {
  ping(client_, 7);
  core_->on_close(now_, client_, "gone");
  EXPECT_THAT(reported_after(2 * kSessionLease), IsEmpty());
}

TEST_F(SilentSessions, NorIsOneThatHasClosed) {
  receive(client_, wire::OnlyAgent{});
  ping(client_, kSession.id.value);
  request(client_, CloseSession{});
  EXPECT_THAT(reported_after(kSessionLease), IsEmpty());
}

TEST_F(SilentSessions, OfTooManyTheLatestAre) {
  receive(client_, wire::OnlyAgent{});
  for (uint64_t session = 1; session <= 300; ++session, now_ += 1us) ping(client_, session);
  const std::vector<uint64_t> sessions = reported_after(kSessionLease);
  EXPECT_EQ(sessions.size(), wire::kMaxSilentSessions);
  EXPECT_EQ(std::ranges::min(sessions), 301 - wire::kMaxSilentSessions);
}

}  // namespace
}  // namespace larch::agent
