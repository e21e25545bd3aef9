#include "server/locks/lock_prefetch.h"

#include <gmock/gmock.h>

#include <map>

namespace larch::server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LockPrefetchTest : public testing::Test {
 protected:
  wire::Request next(uint64_t session, Command command) {
    const RequestNumber confirmed = numbers_[session];
    return {{}, {{session}}, ++numbers_[session], confirmed, std::move(command)};
  }
  // Returns whether its fetch was kept.
  bool lock(uint64_t session) {
    lines_.on_request(next(session, Lock{{name_}}));
    return fetch(session);
  }
  bool fetch(uint64_t session) {
    wire::Reads reads{.session = {{session}}, .fill = wire::FillRequest{}, .for_lock = numbers_[session]};
    if (!lines_.keeps(reads)) return false;
    lines_.keep({{}, std::move(reads)});
    return true;
  }
  void reply(uint64_t session, Status status = Status::ok) {
    lines_.on_reply({{}, {session}, numbers_[session], false, {status}});
  }
  std::vector<uint64_t> due() {
    std::vector<uint64_t> sessions;
    for (const LockPrefetch::Fetch& each : lines_.take_due()) sessions.push_back(each.reads.session.id.value);
    return sessions;
  }

  const Key name_ = Key::of("N", 0);
  LockPrefetch lines_;
  std::map<uint64_t, RequestNumber> numbers_;
};

TEST_F(LockPrefetchTest, EachUnlockLetsTheNextFetchGo) {
  EXPECT_FALSE(lock(1));
  EXPECT_TRUE(lock(2));
  EXPECT_TRUE(lock(3));
  reply(1);
  lines_.on_request(next(1, Unlock{{Key::of("OTHER")}}));
  EXPECT_THAT(due(), IsEmpty());
  lines_.on_request(next(1, Unlock{{name_}}));
  EXPECT_THAT(due(), ElementsAre(2));
  reply(2);
  lines_.on_request(next(2, UnlockAll{}));
  EXPECT_THAT(due(), ElementsAre(3));
}

TEST_F(LockPrefetchTest, TheLateReplyToAnUnlockDoesNotLetTheNextLocksFetchGo) {
  lock(1);
  lock(2);
  lock(3);
  reply(1);
  const wire::Request unlock = next(1, Unlock{{name_}});
  lines_.on_request(unlock);
  EXPECT_TRUE(lock(1));
  lines_.on_reply({{}, {1}, unlock.number});
  EXPECT_THAT(due(), ElementsAre(2));
}

// An agent holds a grant back until its fetch is answered, so a wrong guess must not keep one.
TEST_F(LockPrefetchTest, NoFetchIsKeptPastItsLocksReply) {
  lock(1);
  lock(2);
  lock(3);
  reply(3);
  reply(2, Status::lock_timeout);
  EXPECT_THAT(due(), ElementsAre(3, 2));
  EXPECT_FALSE(fetch(2));
  EXPECT_FALSE(fetch(3));
}

TEST_F(LockPrefetchTest, ASessionThatEndsOrIsRefusedLeavesItsLine) {
  lock(1);
  lock(2);
  lock(3);
  lines_.leave({1});
  EXPECT_THAT(due(), ElementsAre(2));
  reply(2, Status::retry);
  EXPECT_THAT(due(), ElementsAre(3));
  lines_.leave({3});
  EXPECT_FALSE(lock(4));
}

TEST_F(LockPrefetchTest, OnlyACallBehindAnotherSessionsWouldWait) {
  EXPECT_FALSE(lines_.would_wait(next(1, Lock{{name_}})));
  lock(1);
  EXPECT_FALSE(lines_.would_wait(next(1, Lock{{name_}})));
  EXPECT_TRUE(lines_.would_wait(next(2, Lock{{name_}})));
  EXPECT_FALSE(lines_.would_wait(next(2, Lock{{name_}, LockMode::exclusive, 0ms})));
}

}  // namespace
}  // namespace larch::server
