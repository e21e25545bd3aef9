#include "server/transactions/tipster.h"

#include <gtest/gtest.h>

#include "server/coherence/write_history.h"
#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

class Tips : public testing::Test {
 protected:
  // Returns how many messages the watcher got.
  size_t write(const Key& key, Status status = Status::ok) {
    const wire::Request request{.session = {kSession}, .number = ++number, .command = Update(Set{key, "1"})};
    tipster.on_logged(now, ++input, {kSession, {writer, request}, {Span::node(key)}});
    tipster.on_reply({.session = kSession, .number = number, .result = {status}});
    tipster.on_applied(input);
    return transport.take<wire::Tips>(connection).size();
  }

  static constexpr SessionId kSession{1};
  const Key open = Key::of("R", 1);
  const Key secret = Key::of("S", 1);
  const Instant now{1h};
  Options options;
  Counters counters;
  ScriptedTransport transport;
  wire::Outbox outbox{transport};
  Attachments attachments{outbox, {1}};
  consensus::Raft raft{{1}, {}, {}, 1, now};
  WallClocks clocks{{1}, options};
  const Proposer proposer{raft, options, counters, clocks, now};
  LatestWrites writes{16, {}};
  WriteHistory history{proposer, writes};
  Tipster tipster{attachments, history, options};
  const wire::ConnectionId connection = transport.accept();
  const AttachmentId watcher = attachments.attach({connection}, wire::Epoch{1}, Rights::parse("read ^R"));
  const AttachmentId writer = attachments.attach({transport.accept()}, wire::Epoch{2});
  RequestNumber number;
  InputNumber input;
};

TEST_F(Tips, StayWithinTheWatchersRights) {
  tipster.on_watch(watcher, {{Span::node(open), Span::node(secret), Span::subtree({})}});
  EXPECT_EQ(write(secret), 0U);
  EXPECT_EQ(write(open), 1U);
}

TEST_F(Tips, AWatchRunsOut) {
  tipster.on_watch(watcher, {{Span::node(open)}});
  for (int times = 0; times < wire::Watch::kRequests; ++times) EXPECT_EQ(write(open), 1U);
  EXPECT_EQ(write(open), 0U);
}

TEST_F(Tips, NoneTellsOfAFailedWriteOrOfOneThatOthersQueueBehind) {
  tipster.on_watch(watcher, {{Span::node(open)}});
  EXPECT_EQ(write(open, Status::conflict), 0U);
  history.reserve(Span::node(open));
  EXPECT_EQ(write(open), 0U);
}

TEST_F(Tips, ABurstIsBounded) {
  size_t sent = 0;
  for (int times = 0; times < 2000; ++times) {
    tipster.on_watch(watcher, {{Span::node(open)}});
    sent += write(open);
  }
  EXPECT_EQ(sent, 1001U);
}

}  // namespace
}  // namespace larch::server
