#include "server/locks/lock_prefetch.h"

#include <gmock/gmock.h>

#include <map>

namespace larch::server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each session has an agent of its own, unless a test says otherwise.
class LockPrefetchTest : public testing::Test, public LockPrefetch::Listener {
 protected:
  void bring(LockPrefetch::Order order) override { orders_.push_back(std::move(order)); }
  void reserve(const Span& span) override { reserved_.push_back(span); }
  void unreserve(const Span& span) override { reserved_.erase(std::ranges::find(reserved_, span)); }

  wire::Request next(uint64_t session, Command command) {
    const RequestNumber confirmed = numbers_[session];
    return {{}, {{session}}, ++numbers_[session], confirmed, std::move(command)};
  }
  void send(uint64_t session, Command command) {
    lines_.on_request({one_agent_ ? 1 : session}, next(session, std::move(command)));
  }
  // Returns whether its fetch was kept.
  bool lock(uint64_t session) {
    send(session, Lock{{name_}});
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
  void take_turn(uint64_t session) {
    lock(session);
    reply(session);
    lines_.on_report({{session}, numbers_[session], {Get{name_}}});
    send(session, Update(Set{name_, ""}));
    send(session, Unlock{{name_}});
  }
  void make_hot() {
    for (const uint64_t session : {1, 2, 3}) take_turn(session);
    orders_.clear();
  }

  const Key name_ = Key::of("N", 0);
  LockPrefetch lines_{*this};
  std::map<uint64_t, RequestNumber> numbers_;
  std::vector<LockPrefetch::Order> orders_;
  std::vector<Span> reserved_;
  bool one_agent_ = false;
};

TEST_F(LockPrefetchTest, AWaitersFetchGoesWithItsGrant) {
  EXPECT_FALSE(lock(1));
  EXPECT_TRUE(lock(2));
  EXPECT_TRUE(lock(3));
  reply(1);
  send(1, Unlock{{name_}});
  EXPECT_THAT(due(), IsEmpty());
  reply(3);
  EXPECT_THAT(due(), ElementsAre(3));
}

TEST_F(LockPrefetchTest, TheLateReplyToAnUnlockDoesNotLetTheNextLocksFetchGo) {
  lock(1);
  lock(2);
  reply(1);
  send(1, Unlock{{name_}});
  EXPECT_TRUE(lock(1));
  lines_.on_reply({{}, {1}, numbers_[1] - 1});
  EXPECT_THAT(due(), IsEmpty());
}

// An agent holds a grant back until its fetch is answered.
TEST_F(LockPrefetchTest, NoFetchIsKeptPastItsLocksReplyOrItsSession) {
  for (const uint64_t session : {1, 2, 3, 4}) lock(session);
  reply(3);
  reply(2, Status::lock_timeout);
  lines_.on_ended({4});
  EXPECT_THAT(due(), ElementsAre(3, 2, 4));
  EXPECT_FALSE(fetch(2));
  EXPECT_FALSE(fetch(3));
}

TEST_F(LockPrefetchTest, OnlyACallBehindAnotherSessionsWouldWait) {
  EXPECT_FALSE(lines_.would_wait(next(1, Lock{{name_}})));
  lock(1);
  send(1, Lock{{Key::of("INNER")}});
  EXPECT_FALSE(lines_.would_wait(next(1, Lock{{name_}})));
  EXPECT_TRUE(lines_.would_wait(next(2, Lock{{name_}})));
  EXPECT_FALSE(lines_.would_wait(next(2, Lock{{name_}, LockMode::exclusive, 0ms})));
  send(1, UnlockAll{});
  EXPECT_FALSE(lines_.would_wait(next(2, Lock{{name_}})));
}

TEST_F(LockPrefetchTest, ALockThatPassesBetweenAgentsBringsWhatWasReadOnceItsTurnComes) {
  make_hot();
  lock(1);
  lock(2);
  ASSERT_EQ(orders_.size(), 1U);
  EXPECT_EQ(orders_[0].habits.size(), 1U);
  EXPECT_THAT(orders_[0].last_writes, ElementsAre(Span::node(name_)));
  reply(1);
  reply(2);
  ASSERT_EQ(orders_.size(), 2U);
  EXPECT_EQ(orders_[1].session, SessionId{2});
}

TEST_F(LockPrefetchTest, OneThatStaysOnOneAgentIsLeftToItsCache) {
  one_agent_ = true;
  for (const uint64_t session : {1, 2, 3, 4}) take_turn(session);
  EXPECT_THAT(orders_, IsEmpty());
}

TEST_F(LockPrefetchTest, WhatHoldersWriteIsReservedWhileAnybodyWaits) {
  make_hot();
  EXPECT_THAT(reserved_, IsEmpty());
  lock(1);
  lock(2);
  reply(1);
  send(1, Update(Set{name_, ""}));
  send(1, Unlock{{name_}});
  EXPECT_THAT(reserved_, ElementsAre(Span::node(name_)));
  lines_.on_ended({2});
  EXPECT_THAT(reserved_, IsEmpty());
}

}  // namespace
}  // namespace larch::server
