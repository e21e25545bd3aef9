#pragma once

#include <optional>

#include "base/pause_watch.h"
#include "cache/lease_table.h"
#include "cache/range_map.h"
#include "client/floor.h"

namespace larch::client {

// This process's copies of its agent's ranges. Most are views of memory that all the agent's clients share.
// Nothing has to arrive for one to end: the agent revokes it in the lease table, which is read at each use.
// A read with a floor uses only those that follow the log, and any other only those that are leased.
class Copies {
 public:
  explicit Copies(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Drops every copy. Without a table, none is taken from then on.
  void reset(cache::LeaseTable table);
  void set_rights(RightsMark rights);  // Drops every copy too.
  size_t largest_wanted() const { return table_ ? max_bytes_ / 4 : 0; }
  void add(Instant now, wire::Copy&& copy);
  void on_pause(Instant now) { trusted_from_ = now + kDistrustAfterPause; }

  bool empty() const { return leased_.ranges.size() == 0 && following_.ranges.size() == 0; }
  // `now` must have been read after the call was made.
  std::optional<Result> answer(Instant now, const Read& read, const Floor* floor = nullptr);
  Progress progress(uint32_t table) const;
  // The latest point as of which an answer from these copies is known to be true still, or none.
  Vintage newest_vintage() const { return newest_vintage_; }
  LogPoint restamp(Instant now, const Provenance& provenance) const;
  uint64_t take_hits() { return std::exchange(hits_, 0); }

 private:
  struct Stamp {
    uint32_t slot = 0;
    uint64_t generation = 0;
    Vintage vintage = 0;
  };

  struct Shelf {
    const bool follows;
    cache::RangeMap<Stamp> ranges;
    // Where the last read ended, since the next is usually beside it.
    cache::RangeMap<Stamp>::Entry* last = nullptr;
    size_t last_place = 0;
  };

  void clear();
  LogPoint as_of(bool follows) const { return follows ? table_.position() : table_.as_of(); }
  bool is_leased(Instant now) const { return now >= trusted_from_ && now < table_.lease_end(); }
  bool answer_nearby(Shelf& shelf, const Read& read, Result& result);
  std::optional<Result> answer_anywhere(Shelf& shelf, const Read& read);

  const size_t max_bytes_;
  cache::LeaseTable table_;
  uint32_t tables_ = 0;           // How many there have been, since each agent has generations of its own.
  Vintage vintage_of_table_ = 0;  // Its generations count from here.
  Vintage newest_vintage_ = 0;
  RightsMark rights_ = kNoLimit;
  Shelf leased_{.follows = false};
  Shelf following_{.follows = true};
  Instant trusted_from_;
  uint64_t hits_ = 0;
};

}  // namespace larch::client
