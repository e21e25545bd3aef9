#include "server/coherence/write_gate.h"

#include <gtest/gtest.h>

#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

TEST(WriteGate, LetsAFloodOfGroupsPassOverSeveralPollsAndInOrder) {
  const Instant start{1h};
  const Instant opening = start + 1s;
  const Options options;
  Counters counters;
  ScriptedTransport transport;
  wire::Outbox outbox{transport};
  Attachments attachments{outbox, {1}};
  RangeLeases leases{attachments, options, counters};
  consensus::Raft raft{{1}, {}, {}, 1, start};
  WallClocks clocks{{1}, options};
  const Proposer proposer{raft, options, counters, clocks, start};
  LatestWrites writes{16, {}};
  WriteHistory history{proposer, writes};
  std::vector<SessionId> passed;
  LockHistory locks{16};
  LockProbes probes{locks, nullptr};
  Overlaps overlaps;
  Claims claims{attachments, probes, overlaps, nullptr, options, counters};
  ReadChecks reads{proposer, writes};
  WriteGate gate(attachments, leases, history, claims, reads, options, opening,
                 [&](Instant /*now*/, Submission&& submission) { passed.push_back(submission.session); });

  constexpr size_t kGroupsPerPoll = 32;
  const AttachmentId writer = attachments.attach({transport.accept()}, wire::Epoch{1});
  std::vector<SessionId> sessions;
  for (uint64_t session = 1; session <= 3 * kGroupsPerPoll; ++session) {
    Submission group{sessions.emplace_back(SessionId{session}), {writer, wire::Request{}}};
    while (group.writes.size() < WriteGate::kSpansPerPoll / kGroupsPerPoll)
      group.writes.push_back(
          Span::node(Key::of("A", static_cast<int64_t>(session), std::ssize(group.writes))));
    ASSERT_TRUE(gate.submit(start, std::move(group)));
  }
  for (size_t polls = 1; polls <= 3; ++polls) {
    EXPECT_EQ(gate.poll(opening), opening);
    EXPECT_EQ(passed.size(), polls * kGroupsPerPoll);
  }
  EXPECT_EQ(passed, sessions);
  EXPECT_GT(gate.poll(opening), opening);
}

}  // namespace
}  // namespace larch::server
