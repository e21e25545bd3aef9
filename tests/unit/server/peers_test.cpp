#include "server/peers.h"

#include <gmock/gmock.h>

#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

TEST(Peers, ACallerIsSuspectedOnlyOnceItsAddressHasBeenTriedForAWhile) {
  const Instant start{1000s};
  ScriptedTransport transport;
  wire::Outbox outbox(transport);
  consensus::Raft raft({3}, {}, {.known_bad = true}, 1, start);
  const Options options;
  Peers peers(outbox, raft, options, {});
  const auto logged_at = [&](Duration since_start) {
    testing::internal::CaptureStderr();
    peers.poll(start + since_start);
    return testing::internal::GetCapturedStderr();
  };

  peers.on_hello(start, transport.accept(), {.from = {2}, .call = 7});
  EXPECT_EQ(logged_at(60s), "");
  raft.on_unproven({.from = {2}, .to = {3}, .address = "two:1"});
  EXPECT_EQ(logged_at(61s), "");
  EXPECT_THAT(logged_at(70s), testing::HasSubstr("calls itself server 2"));
}

TEST(Peers, AnotherServerAtAMembersAddressIsAMistakeAndTheNameIsDialledAgain) {
  const Instant start{1000s};
  ScriptedTransport transport;
  wire::Outbox outbox(transport);
  consensus::Recovered disk{.hard_state = {Term{1}}};
  disk.add(consensus::formation({{{{1}, "one:1"}, {{2}, "two:1"}}}).entries.front());
  consensus::Raft raft({1}, {}, disk, 1, start);
  const Options options;
  Peers peers(outbox, raft, options, {});
  peers.poll(start);
  const wire::ConnectionId wrong = transport.dialled.at("two:1");
  transport.peers[wrong].name = "server-3";
  EXPECT_THAT(peers.on_open(wrong), testing::Optional(testing::HasSubstr("server-3 answers at two:1")));
  peers.on_close(start, wrong, "");
  peers.poll(start + 1s);
  EXPECT_NE(transport.dialled.at("two:1"), wrong);
}

}  // namespace
}  // namespace larch::server
