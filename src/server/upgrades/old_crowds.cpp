#include "server/upgrades/old_crowds.h"

#include <algorithm>

namespace larch::server {
namespace {

constexpr Duration kBetweenLooks = 50ms;
constexpr Duration kLeastBetweenHeads = 300ms;
constexpr Duration kMostBetweenHeads = 5s;

}  // namespace

void OldCrowds::on_turn(Instant now, InputNumber applied, Claims::Turn&& turn) {
  const std::vector<ClaimedLock>& locks = std::get<Claim>(turn.reads.reads.front()).locks;
  const auto lock = std::ranges::find_if(locks, [&](const ClaimedLock& each) {
    return each.patience > 0s && std::ranges::count(turn.taken, each.name) > 0;
  });
  if (lock == locks.end() || !turn.is_crowded || turn.place != 0) return answer(std::move(turn));
  Timeout& timeout = timeouts_[turn.reads.session.id];
  if (timeout.claim != turn.reads.tag)
    timeout = {turn.reads.tag, now + lengthened_for_drift(std::min<Duration>(lock->patience, 1h))};
  Crowd& crowd = crowds_[lock->name];
  if (crowd.waiting.empty()) crowd.taken_as_of = applied;
  crowd.waiting.emplace_back(timeout.end, std::move(turn));
}

void OldCrowds::answer(Claims::Turn&& turn) {
  timeouts_.erase(turn.reads.session.id);
  answer_(std::move(turn));
}

Instant OldCrowds::poll(Instant now) {
  if (now >= next_look_) {
    next_look_ = now + kBetweenLooks;
    for (auto& [name, crowd] : crowds_) look_at(now, name, crowd);
    std::erase_if(crowds_, [&](const auto& each) {
      return each.second.waiting.empty() && now >= each.second.next_head + kLeastBetweenHeads;
    });
  }
  return crowds_.empty() ? kNever : next_look_;
}

void OldCrowds::look_at(Instant now, const Key& name, Crowd& crowd) {
  if (crowd.waiting.empty()) return;
  const bool may_be_free = history_.may_be_freed({}, {{Span::subtree(name)}, {crowd.taken_as_of}});
  for (auto& [end, turn] : std::exchange(crowd.waiting, {})) {
    if (now >= end) {
      answer(std::move(turn));
    } else if (now >= crowd.next_head) {
      crowd.between_heads = std::clamp(2 * crowd.between_heads, kLeastBetweenHeads, kMostBetweenHeads);
      crowd.next_head = now + crowd.between_heads;
      turn.is_crowded = false;
      answer(std::move(turn));
    } else if (may_be_free) {
      submit_(std::move(turn));
    } else {
      crowd.waiting.emplace_back(end, std::move(turn));
    }
  }
}

}  // namespace larch::server
