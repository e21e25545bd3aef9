#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "agent/cache/fill_policy.h"
#include "agent/cache/shelf.h"
#include "cache/range_map.h"
#include "fill/pointers.h"
#include "wire/session_messages.h"

namespace larch::agent {

struct Holding {
  // None if it is stale: a hole, or held under an earlier attachment. It then only says what to fetch again.
  wire::RangeId id;
  wire::RangeId
      recalled;  // Its last, while it has every write up to that recall, and the leader may mend it.
  FillPolicy::Place place;
  bool wide = false;      // A piece of something larger than a record.
  bool borrowed = false;  // For one turn under a lock, whose next holder would have to recall it.
  bool refilled = false;  // It has taken the place of a stale range.
  bool is_extra = false;  // A piece that came along with the one that was missed.
  bool lapsed = false;    // It is stale, and among the LapsedRanges.
  std::optional<fill::Origin> origin;  // If a pointer has led to it, and no read.
  std::vector<fill::Origin> named;     // The records that came by its own pointers, until it is read.
  int unread_refills = 0;
  Instant since;
  uint64_t arrival = 0;  // Counts up. A range inherits it from those whose place it takes.
  uint32_t hits = 0;     // Since it last changed or was copied.
  uint32_t patches = 0;  // Since the last hit.
  bool was_read = false;
  bool viewed = false;  // A session has read on and on in it, as it is now, so the next one will too.
  std::optional<uint32_t> slot;  // In the lease table, while clients may hold copies.
  uint64_t held_before = 0;      // As in wire::Copy.
};

// What keeps a cache's answers right.
enum class Upkeep { lease, news };

// The ranges of one cache, within the agent's memory limit. Whatever ends or changes one revokes its copies.
class Holdings {
 public:
  using Map = cache::RangeMap<Holding>;
  using Iterator = Map::Iterator;
  using Entry = Map::Entry;

  Holdings(Upkeep upkeep, size_t max_bytes, Shelf& shelf)
      : upkeep_(upkeep), max_bytes_(max_bytes), shelf_(shelf) {}

  bool follows() const { return upkeep_ == Upkeep::news; }
  // Each may then use whatever the other leaves of the limit, and half in any case.
  void share_memory_with(const Holdings& other) { neighbour_ = &other; }
  bool holds_any() const { return !by_id_.empty(); }
  Map& ranges() { return ranges_; }
  size_t largest_range() const { return max_bytes_ / 4; }
  Iterator find(wire::RangeId id);  // Or the end of the ranges.
  bool holds(cache::Position position) {
    const auto at = ranges_.find(position);
    return at != ranges_.end() && at->second.id;
  }

  // It takes the place of any that it overlaps.
  Entry& add(std::shared_ptr<const cache::Range> range, const Holding& holding);
  void replace(Iterator at, std::shared_ptr<const cache::Range> range);
  // Shows the policy those that nobody has read.
  void evict_to_fit(FillPolicy& policy);
  void forget(Iterator at);   // The server knows.
  void release(Iterator at);  // The server is told.
  void release(wire::RangeId id) { released_.push_back(id); }
  void make_stale(Iterator at);  // The server knows.
  void make_all_stale();
  std::vector<wire::RangeId> take_released() { return std::exchange(released_, {}); }

  Instant lease_end() const { return lease_end_; }
  void set_lease_end(Instant end);

  LogPoint as_of() const { return as_of_; }
  void advance_to(LogPoint logged);  // See wire::Fill::logged.

  std::optional<wire::Copy> copy(Instant now, Entry& entry);
  void revoke_copies(Entry& entry);

 private:
  // A server grants no more, and fills that are on their way need room too.
  static constexpr size_t kMaxRanges = cache::LeaseTable::kSlots - 4096;

  const Upkeep upkeep_;
  const size_t max_bytes_;
  Shelf& shelf_;
  const Holdings* neighbour_ = nullptr;
  Map ranges_;
  absl::flat_hash_map<wire::RangeId, Iterator> by_id_;
  std::vector<wire::RangeId> released_;
  uint64_t last_arrival_ = 0;
  Instant lease_end_;
  LogPoint as_of_;
};

}  // namespace larch::agent
