#include "sim/watches/invariant_watch.h"

#include <algorithm>

namespace larch::sim {
namespace {

constexpr uint64_t kEventsPerCheckOfLeader = 7;

}  // namespace

void InvariantWatch::on_logged(const consensus::Raft& raft, const std::vector<consensus::Entry>& entries) {
  if (!raft.is_leader()) return;
  if (std::exchange(logged_in_, raft.term()) != raft.term()) on_applied({UINT64_MAX});
  for (const consensus::Entry& entry : entries) {
    // Recovered deposits pass no gate.
    if (entry.index <= raft.term_start() || entry.payload.empty()) continue;
    std::ranges::move(codec::decode<state::Entry>(entry.payload.view()).inputs,
                      std::back_inserter(unapplied_));
    indexes_.resize(unapplied_.size(), entry.index);
  }
}

void InvariantWatch::on_applied(Index index) {
  const auto count = std::ranges::upper_bound(indexes_, index) - indexes_.begin();
  indexes_.erase(indexes_.begin(), indexes_.begin() + count);
  unapplied_.erase(unapplied_.begin(), unapplied_.begin() + count);
}

std::string_view InvariantWatch::check(Instant now, const consensus::Raft& raft, const server::Core& core) {
  Invariants rules;
  raft.check(rules);
  const Position after{raft.term(), raft.last_index(), raft.commit_index(), raft.is_leader()};
  const Position before = std::exchange(before_, after);
  rules.require(after.term >= before.term, "a term never falls");
  // A tiebreaker has only a position, which a new epoch may lose.
  rules.require(after.committed >= before.committed || raft.membership().is_tiebreaker(raft.self()),
                "a commit is never taken back");
  rules.require(!before.leads || after.term > before.term || after.last >= before.last,
                "a leader only appends");

  core.publisher().check(rules);
  const server::LeaderTerm* leader = core.leader();
  if (leader != nullptr && leader->term() == logged_in_ && raft.is_leader() &&
      ++events_ % kEventsPerCheckOfLeader == 0)
    leader->check(now, unapplied_, rules);
  return rules.broken();
}

}  // namespace larch::sim
