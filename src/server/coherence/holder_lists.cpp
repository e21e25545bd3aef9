#include "server/coherence/holder_lists.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/planted.h"

namespace larch::server {
namespace {

constexpr Duration kBetweenChangedLists = 20ms;
constexpr Duration kBetweenSameLists = 1s;  // One may be lost with its connection.
// Agents of M programs seldom take a lease, and among a thousand one is always away.
constexpr Duration kLongestIdle = 3s;
// An agent's epochs rise by one from a random start, so no other agent's is this near.
constexpr uint64_t kMostMissedEpochs = 1 << 12;

}  // namespace

bool HolderList::add(Instant now, state::AttachmentId attachment, wire::Epoch epoch, Index entry) {
  const auto [holder, is_new] = holders_.try_emplace(attachment, Holder{epoch, entry, now});
  LARCH_CHECK(holder->second.epoch == epoch && holder->second.entry <= entry);
  holder->second.idle_from = std::max(holder->second.idle_from, now);
  version_ += is_new ? 1 : 0;
  return is_new;
}

void HolderList::on_lease(state::AttachmentId attachment, Instant end) {
  Instant& idle_from = holders_.at(attachment).idle_from;
  idle_from = std::max(idle_from, end);
}

void HolderList::remove(state::AttachmentId attachment, Instant lease_ends) {
  leaving_.emplace(lease_ends, attachment);
}

bool HolderList::may_lease(state::AttachmentId attachment, Index committed) const {
  const auto holder = holders_.find(attachment);
  return holder != holders_.end() && (holder->second.entry <= committed || planted(Bug::lease_unlisted));
}

std::optional<wire::LeaseHolders> HolderList::poll(Instant now, Term term, bool earlier_leases_ended) {
  LARCH_CHECK(earlier_leases_ended || !is_whole_);
  is_whole_ = earlier_leases_ended;
  for (; !leaving_.empty() && leaving_.begin()->first <= now; leaving_.erase(leaving_.begin()))
    version_ += holders_.erase(leaving_.begin()->second);
  if (now >= next_sweep_) {
    next_sweep_ = now + kBetweenSameLists;
    const size_t before = holders_.size();
    absl::erase_if(holders_,
                   [&](const auto& holder) { return holder.second.idle_from + kLongestIdle <= now; });
    version_ += before - holders_.size();
  }
  if (!is_whole_ || now < sent_at_ + (version_ != version_sent_ ? kBetweenChangedLists : kBetweenSameLists))
    return std::nullopt;
  sent_at_ = now;
  version_sent_ = version_;
  wire::LeaseHolders list{term, version_};
  for (const auto& [attachment, holder] : holders_) list.attachments.push_back(holder.epoch);
  std::ranges::sort(list.attachments);
  return list;
}

void InheritedHolders::on_list(wire::LeaseHolders&& list) {
  if (std::pair(list.term, list.version) <= std::pair(list_.term, list_.version)) return;
  if (list.term != list_.term) whole_through_ = {};
  list_ = std::move(list);
}

void InheritedHolders::on_append(Term term, uint64_t version, Index last) {
  latest_term_ = std::max(latest_term_, term);
  if (term == list_.term && version != 0 && version <= list_.version)
    whole_through_ = std::max(whole_through_, last);
}

// Every committed entry is in that log. So no later leader has granted a lease, and this one none beyond its
// list.
void InheritedHolders::on_elected(Term term, Index last) {
  awaited_.reset();
  if (whole_through_ >= last && latest_term_ == list_.term && list_.version != 0)
    awaited_.emplace(list_.attachments.begin(), list_.attachments.end());
  whole_through_ = {};
  latest_term_ = term;  // This term may grant leases too.
}

void InheritedHolders::on_attach(wire::Epoch epoch) {
  if (!awaited_) return;
  if (planted(Bug::await_one_holder)) return awaited_->clear();
  awaited_->erase(awaited_->lower_bound({epoch.value - std::min(epoch.value, kMostMissedEpochs)}),
                  awaited_->lower_bound(epoch));
}

bool InheritedHolders::take_all_gone() {
  if (!awaited_ || !awaited_->empty()) return false;
  awaited_.reset();
  return true;
}

}  // namespace larch::server
