#include "sim/watches/log_watch.h"

namespace larch::sim {

void LogWatch::on_leading(ServerId server, Term term, Index last, std::optional<Time> lease,
                          Time earlier_leases_ended) {
  if (setup_.may_lose_writes) return;
  orders_.on_leading(server, term);
  const auto [found, is_new] = reigns_.try_emplace(term, Reign{server});
  Reign& reign = found->second;
  if (reign.leader != server) timeline_.fail("term {} has two leaders", term.value);
  if (is_new) {
    timeline_.tally("elections won");
    if (setup_.place_of(server).role == consensus::Role::arbiter)
      timeline_.tally("elections won by arbiters");
    if (on_new_term_) on_new_term_();
    for (auto earlier = reigns_.begin(); earlier != found; ++earlier) {
      if (earlier->second.lease > std::min(earlier_leases_ended, timeline_.now())) {
        timeline_.fail("term {} began during the lease of term {}, or counts from then", term.value,
                       earlier->first.value);
      }
    }
  }
  if (lease > timeline_.now() && std::next(found) != reigns_.end()) {
    timeline_.fail("term {} has a lease after a later term began", term.value);
  }
  // A leader loses a lease that it had only by beginning a transfer.
  reign.lease = lease.value_or(Time{});
  reign.proposed.try_emplace(reign.proposed.end(), last, timeline_.now());
}

bool LogWatch::are_at_two_sites(const std::set<ServerId>& servers) const {
  return std::ranges::any_of(servers, [&](ServerId id) {
    return setup_.place_of(id).site != setup_.place_of(*servers.begin()).site;
  });
}

bool LogWatch::has_voters_at_two_sites(const consensus::Membership& membership) const {
  std::set<ServerId> voters;
  for (const consensus::Member& member : membership.members) {
    if (member.role == consensus::Role::voter && member.is_seated()) voters.insert(member.id);
  }
  return are_at_two_sites(voters);
}

void LogWatch::on_receipt(const consensus::Raft& leader, const wire::Receipt& receipt) {
  const std::vector<ServerId>& keepers = leader.escrow().keepers;
  std::set<ServerId> holders(keepers.begin(), keepers.end());
  holders.insert(leader.self());
  if (!keepers.empty() && has_voters_at_two_sites(leader.membership()) && !are_at_two_sites(holders))
    timeline_.fail("a request got a receipt before it was bound for two sites");
  history_.on_receipt(leader.term(), receipt, keepers);
  if (on_receipt_) on_receipt_(leader.self());
}

void LogWatch::on_logged(const consensus::Entry& entry) {
  if (entry.membership && !has_voters_at_two_sites(*entry.membership))
    one_site_through_ = std::max(one_site_through_, entry.index);
}

void LogWatch::on_leaders_membership(const consensus::Membership& membership) {
  if (membership.format == setup_.format || std::exchange(was_raised_, true)) return;
  for (const consensus::Member& member : membership.members) {
    if (!closed_.contains(member.id))
      timeline_.fail("the format rose while server {} could go back", member.id.value);
  }
}

void LogWatch::on_synced(ServerId server, const consensus::Entry& entry) {
  if (entry.index > committed()) synced_[{entry.index, entry.term}].insert(server);
}

Time LogWatch::proposal_time(const consensus::Entry& entry) const {
  const auto reign = reigns_.find(entry.term);
  if (reign == reigns_.end()) return {};
  // An entry proposed in the very event that ended the reign was never seen. An earlier time will do.
  const std::map<Index, Time>& proposed = reign->second.proposed;
  return proposed.lower_bound(std::min(entry.index, proposed.rbegin()->first))->second;
}

void LogWatch::on_committed(ServerId server, const consensus::Entry& entry) {
  if (setup_.may_lose_writes) return;
  if (entry.index <= committed()) {
    if (committed_[entry.index.value - 1] != entry) {
      timeline_.fail("server {} committed another entry {}", server.value, entry.index.value);
    }
    return;
  }
  if (entry.index != committed() + 1) return timeline_.fail("server {} skipped entries", server.value);
  if (synced_[{entry.index, entry.term}].size() < 2) {
    timeline_.fail("entry {} committed before it was on two disks", entry.index.value);
  }
  if (entry.index > one_site_through_ && has_voters_at_two_sites(membership_) &&
      !are_at_two_sites(synced_[{entry.index, entry.term}]))
    timeline_.fail("entry {} committed before it was at two sites", entry.index.value);
  synced_.erase(synced_.begin(), synced_.lower_bound({entry.index + 1, {}}));
  committed_.push_back(entry);
  if (entry.membership) membership_ = *entry.membership;
  if (entry.membership && membership_.is_steady &&
      std::ranges::any_of(membership_.members, &consensus::Member::is_suspended))
    timeline_.tally("steady memberships with a vote suspended");
  orders_.on_committed(entry);
  history_.on_committed(entry, proposal_time(entry));
}

}  // namespace larch::sim
