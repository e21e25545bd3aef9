#include "server/transactions/claims.h"

#include <gtest/gtest.h>

#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

TEST(Claims, AWideOneGetsItsTurnThoughReadersKeepSomeWriteInItHeldBack) {
  const Instant now{1h};
  const Options options;
  Counters counters;
  ScriptedTransport transport;
  wire::Outbox outbox{transport};
  Attachments attachments{outbox, {1}};
  const AttachmentId agent = attachments.attach({transport.accept()}, wire::Epoch{1});
  LockHistory history{16};
  LockProbes probes{history, [](const Preview& /*unanswered*/) {}};
  Overlaps overlaps;
  Claims claims{attachments, probes, overlaps, nullptr, options, counters};
  const auto claim = [&](SessionId session, const Span& span) {
    wire::Reads reads;
    reads.session.id = session;
    reads.reads.emplace_back(Claim{.reads = {span}, .hold = kLongestClaim});
    claims.submit(agent, std::move(reads));
    claims.grant(now);
  };
  // Each node has a reader that claims it again and again, and a writer that waits for each of those turns.
  constexpr uint64_t kNodes = 3;
  const auto next_turn = [&](uint64_t node) {
    const SessionId reader{10 + node};
    const SessionId writer{20 + node};
    const Span span = Span::node(Key::of("A", static_cast<int64_t>(node)));
    claims.end(reader);
    claims.take_woken();
    claims.on_request_gone(writer);
    claims.grant(now);
    claim(reader, span);
    claims.holds_back(now, writer, Update(Kill{{span.begin}}), {span});
  };

  const SessionId wide{1};
  for (uint64_t node = 0; node < kNodes; ++node) next_turn(node);
  claim(wide, Span::subtree(Key::of("A")));
  EXPECT_FALSE(claims.is_holder(wide)) << "it passed writes that were waiting";
  for (uint64_t turn = 0; turn < 2 * kNodes; ++turn) next_turn(turn % kNodes);
  EXPECT_TRUE(claims.is_holder(wide));
}

}  // namespace
}  // namespace larch::server
