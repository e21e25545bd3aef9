#include "server/locks/early_grants.h"

#include <algorithm>

#include "base/check.h"

namespace larch::server {
namespace {

constexpr int kMostWakings = 4;  // Of one heir. In a longer turn, a wake-up is too small a part to matter.

// A command that freed other names too would seem half applied until it commits.
bool frees_only(const Command& command, const Key& name, bool holds_nothing_else) {
  const auto* unlock = std::get_if<Unlock>(&command);
  if (unlock == nullptr) return holds_nothing_else && std::holds_alternative<UnlockAll>(command);
  return unlock->mode == LockMode::exclusive && unlock->names.size() == 1 && unlock->names.front() == name;
}

}  // namespace

const state::Heir* EarlyGrants::heir_after(const wire::Request& request) const {
  const auto found = by_holder_.find(request.session.id);
  if (found == by_holder_.end()) return nullptr;
  const auto& [succession, as_of] = found->second;
  // All that the holder did under the lock is safe, and nothing logged since can end the wait.
  const bool is_safe = request.number == succession.next_request || escrow_.follows_told_writes(request);
  if (!is_safe || proposer_.has_unapplied_cancel()) return nullptr;
  for (const state::Heir& heir : succession.heirs) {
    if (!frees_only(request.command, heir.name, succession.holds_nothing_else)) continue;
    return proposer_.proposed_time() + state::kMaxTick < as_of + heir.time_left ? &heir : nullptr;
  }
  return nullptr;
}

std::optional<EarlyGrants::Grant> EarlyGrants::grant_for(const wire::Request& request) {
  const state::Heir* heir = heir_after(request);
  if (heir == nullptr) return std::nullopt;
  LARCH_CHECK(heir->session != request.session.id && proposer_.is_flowing());
  const std::optional<Fence> fence = fences_.reserve();
  if (!fence) return std::nullopt;

  Grant grant{heir->attachment, {heir->route, heir->session, heir->request}, heir->behind};
  grant.reply.result.number = fence->value;
  by_holder_.erase(request.session.id);
  return told_[grant.reply.session] = grant;
}

// This request has overtaken its session's grant, so the network is short, and the next Succession will come
// only with its reply. That is too late to wake the heir.
void EarlyGrants::on_request(const wire::Request& request) {
  const auto told = told_.find(request.session.id);
  if (told == told_.end()) return;
  if (const auto behind = std::exchange(told->second.behind, {})) to_wake_.push_back(*behind);
}

void EarlyGrants::wake_heirs(const state::Succession& succession) {
  for (const state::Heir& heir : succession.heirs) {
    const auto known = by_heir_.find(heir.session);
    if (known != by_heir_.end() && known->second.wakings++ < kMostWakings)
      to_wake_.push_back({heir.attachment, heir.route});
  }
}

bool EarlyGrants::on_reply(state::AttachmentId attachment, const wire::Reply& reply) {
  if (const auto heir = by_heir_.extract(reply.session)) by_holder_.erase(heir.mapped().holder);
  if (const auto known = by_holder_.find(reply.session); known != by_holder_.end()) {
    // A lock call or unlock also brings a new Succession, in the same Outcome.
    if (reply.result.ok() && !reply.repeat) {
      known->second.succession.next_request = reply.number + 1;
      wake_heirs(known->second.succession);
    } else {
      by_holder_.erase(known);
    }
  }
  const auto told = told_.find(reply.session);
  if (told == told_.end() || told->second.reply.number != reply.number) return false;
  const bool same_way = told->second.attachment == attachment && told->second.reply.route == reply.route;
  told_.erase(told);
  return same_way && !reply.repeat;
}

void EarlyGrants::on_applied(const state::Outcome& outcome) {
  if (!proposer_.first_entry_applied()) return;
  for (const state::Succession& succession : outcome.successions) {
    by_holder_.erase(succession.holder);
    if (succession.heirs.empty()) continue;
    by_holder_[succession.holder] = {succession, proposer_.applied_time()};
    for (const state::Heir& heir : succession.heirs) by_heir_[heir.session].holder = succession.holder;
  }
}

}  // namespace larch::server
