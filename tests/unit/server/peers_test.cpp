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
  Peers peers(outbox, raft, options);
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

}  // namespace
}  // namespace larch::server
