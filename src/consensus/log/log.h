#pragma once

#include <deque>
#include <map>
#include <vector>

#include "consensus/log/disk.h"

namespace larch::consensus {

// So that limits in bytes also bound the number of entries.
inline constexpr size_t kEntryOverhead = 64;

// The log as Raft sees it, written or not: every entry's term and size, the memberships, and the payloads of
// a tail.
class Log {
 public:
  explicit Log(const Recovered& disk);

  EntryId start() const { return start_; }
  EntryId last() const { return id_at(start_.index + slots_.size()); }
  // `index` is from start() to last().
  EntryId id_at(Index index) const;
  bool contains(EntryId id) const;
  uint32_t checksum_at(Index index) const;                      // Of the payload. Zero up to start().
  bool differs_at(Index index, uint32_t their_checksum) const;  // False if either is unknown.
  // The last entry with neither a higher index nor a higher term than `bound`, or else start().
  EntryId last_within(EntryId bound) const;

  // The size of the entries after `after`, up to `through`. Both are clamped to the log.
  size_t bytes_between(Index after, Index through) const;
  // The end of a run from `first` that fits in `bytes`, but has at least one entry, and stops by `limit`.
  Index run_end(Index first, Index limit, size_t bytes) const;
  // The highest index that has at least `bytes` after it, up to `through`; or else start().
  Index keeping(size_t bytes, Index through) const;

  // Whether any entry after `index` is the first of its term, and has a payload.
  bool has_recovery_after(Index index) const;

  Index first_in_memory() const { return last().index + 1 - payloads_.size(); }
  void copy(Index first, Index last, std::vector<Entry>& into) const;

  const Membership& membership() const { return memberships_.rbegin()->second; }
  Index membership_index() const { return memberships_.rbegin()->first; }
  const Membership& membership_at(Index index) const;
  // That one, and every later one.
  std::vector<const Membership*> memberships_from(Index index) const;
  SnapshotPosition position_at(Index index) const { return {index, id_at(index).term, membership_at(index)}; }
  SnapshotPosition earliest_position() const {
    return position_at(std::max(start_.index, memberships_.begin()->first));
  }

  void append(const Entry& entry);
  void cut_from(Index index);
  void restart_after(const SnapshotPosition& position);
  void discard_through(Index index);
  // Drops old payloads until `bytes` are left, but none after `through`.
  void evict(size_t bytes, Index through);

 private:
  struct Slot {
    Term term;
    uint64_t end = 0;  // The running total of sizes.
    uint32_t checksum = 0;
  };

  void add_slot(const Recovered::Summary& entry);
  uint64_t end_of(Index index) const;
  Index last_ending_by(uint64_t total) const;

  EntryId start_;
  uint64_t start_end_ = 0;
  std::deque<Slot> slots_;
  std::deque<Payload> payloads_;             // Of the last entries.
  std::map<Index, Membership> memberships_;  // Never empty; the first is at or before the store's index.
};

}  // namespace larch::consensus
