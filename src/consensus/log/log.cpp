#include "consensus/log/log.h"

#include <algorithm>

#include "base/check.h"

namespace larch::consensus {

Log::Log(const Recovered& disk) : start_(disk.start) {
  for (const Recovered::Summary& entry : disk.entries) add_slot(entry);
  memberships_[disk.store.index] = disk.store.membership;
  for (const Entry& entry : disk.memberships) {
    if (entry.membership && entry.index > disk.store.index) memberships_[entry.index] = *entry.membership;
  }
}

EntryId Log::id_at(Index index) const {
  if (index == start_.index) return start_;
  LARCH_CHECK(index > start_.index && index - start_.index <= slots_.size());
  return {index, slots_[index - start_.index - 1].term};
}

bool Log::contains(EntryId id) const {
  return id.index >= start_.index && id.index <= last().index && id_at(id.index) == id;
}

uint32_t Log::checksum_at(Index index) const {
  return index <= start_.index ? 0 : slots_.at(index - start_.index - 1).checksum;
}

bool Log::differs_at(Index index, uint32_t their_checksum) const {
  const uint32_t own = checksum_at(index);
  return own != 0 && their_checksum != 0 && own != their_checksum;
}

EntryId Log::last_within(EntryId bound) const {
  const auto later = std::ranges::upper_bound(slots_, bound.term, {}, &Slot::term);
  return id_at(std::clamp(bound.index, start_.index, start_.index + (later - slots_.begin())));
}

bool Log::has_recovery_after(Index index) const {
  for (EntryId end = last(); end.index > std::max(index, start_.index);) {
    const EntryId before = last_within({end.index, end.term - 1});
    const Index first = before.index + 1;
    if (first > index && before.term != end.term && bytes_between(before.index, first) > kEntryOverhead)
      return true;
    end = before;
  }
  return false;
}

uint64_t Log::end_of(Index index) const {
  if (index <= start_.index || slots_.empty()) return start_end_;
  return slots_[std::min<size_t>(index - start_.index, slots_.size()) - 1].end;
}

Index Log::last_ending_by(uint64_t total) const {
  return start_.index + (std::ranges::upper_bound(slots_, total, {}, &Slot::end) - slots_.begin());
}

size_t Log::bytes_between(Index after, Index through) const {
  return after < through ? end_of(through) - end_of(after) : 0;
}

Index Log::run_end(Index first, Index limit, size_t bytes) const {
  if (bytes_between(first - 1, limit) <= bytes) return limit;
  return std::max(first, last_ending_by(end_of(first - 1) + bytes));
}

Index Log::keeping(size_t bytes, Index through) const {
  return end_of(through) < bytes ? start_.index : last_ending_by(end_of(through) - bytes);
}

void Log::copy(Index first, Index last, std::vector<Entry>& into) const {
  const Index oldest = first_in_memory();
  LARCH_CHECK(first >= oldest);
  LARCH_CHECK(first <= last);
  into.reserve(into.size() + (last + 1 - first));
  for (Index index = first; index <= last; ++index) {
    Entry& entry = into.emplace_back(Entry{index, id_at(index).term, payloads_[index - oldest]});
    if (index > membership_index()) continue;
    if (auto found = memberships_.find(index); found != memberships_.end()) entry.membership = found->second;
  }
}

std::vector<const Membership*> Log::memberships_from(Index index) const {
  std::vector<const Membership*> all{&membership_at(index)};
  for (auto later = memberships_.upper_bound(index); later != memberships_.end(); ++later)
    all.push_back(&later->second);
  return all;
}

const Membership& Log::membership_at(Index index) const {
  const auto after = memberships_.upper_bound(index);
  LARCH_CHECK(after != memberships_.begin());
  return std::prev(after)->second;
}

void Log::add_slot(const Recovered::Summary& entry) {
  LARCH_CHECK(entry.term >= last().term);
  slots_.push_back({entry.term, end_of(last().index) + entry.payload_bytes + kEntryOverhead, entry.checksum});
}

void Log::append(const Entry& entry) {
  LARCH_CHECK(entry.index == last().index + 1);
  add_slot(Recovered::Summary::of(entry));
  payloads_.push_back(entry.payload);
  if (entry.membership) memberships_[entry.index] = *entry.membership;
}

void Log::cut_from(Index index) {
  LARCH_CHECK(index > start_.index && index > memberships_.begin()->first);
  LARCH_CHECK(index <= last().index + 1);
  const size_t count = last().index + 1 - index;
  slots_.resize(slots_.size() - count);
  payloads_.resize(payloads_.size() - std::min(count, payloads_.size()));
  memberships_.erase(memberships_.lower_bound(index), memberships_.end());
}

void Log::restart_after(const SnapshotPosition& position) {
  start_ = {position.index, position.term};
  slots_.clear();
  payloads_.clear();
  memberships_ = {{position.index, position.membership}};
}

void Log::discard_through(Index index) {
  const EntryId new_start = id_at(index);
  start_end_ = end_of(index);
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<ptrdiff_t>(index - start_.index));
  start_ = new_start;
  while (payloads_.size() > slots_.size()) payloads_.pop_front();
  while (memberships_.size() > 1 && std::next(memberships_.begin())->first <= index) {
    memberships_.erase(memberships_.begin());
  }
}

void Log::evict(size_t bytes, Index through) {
  LARCH_CHECK(through <= last().index && payloads_.size() <= slots_.size());
  const Index newest = last().index;
  for (Index oldest = first_in_memory(); oldest <= through && bytes_between(oldest - 1, newest) > bytes;
       ++oldest) {
    payloads_.pop_front();
  }
}

}  // namespace larch::consensus
