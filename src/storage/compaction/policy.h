#pragma once

#include <deque>
#include <optional>
#include <variant>

#include "base/time.h"
#include "storage/compaction/deleted_spans.h"
#include "storage/compaction/killed_spans.h"
#include "storage/compaction/small_tables.h"
#include "storage/compaction/wide_tables.h"
#include "storage/files/disk_space.h"

namespace larch::storage {

// RocksDB compacts what writes bring about. This chooses all the rest: it frees the space of kills, splits
// tables that are too wide to be compacted in the disk's room, and joins small ones. It touches no disk,
// clock or thread. Call next(), carry out the action, and call it again.
class CompactionPolicy {
 public:
  // What it sees. It asks only for what it needs, since a large store takes long to list.
  class Disk {
   public:
    virtual ~Disk() = default;
    virtual DiskSpace space() const = 0;
    virtual Levels levels() const = 0;
    virtual uint64_t bytes_in(const Span& span) const = 0;
    // In tables that compactions have replaced, and views or checkpoints still hold.
    virtual uint64_t bytes_that_readers_keep() const = 0;
    // These two only rise. The second counts RocksDB's own compactions that found no room.
    virtual uint64_t tables_written() const = 0;
    virtual uint64_t refusals() const = 0;
  };

  // Through every level, with its last key. If there is no room, call on_refused().
  struct Compact {
    Span span;
  };
  // Write each list, and compact it as far as that level.
  struct Split {
    size_t level = 0;
    std::vector<Fences> fences;
  };
  struct Join {
    std::vector<SmallTables> runs;
  };
  // The next start need not hear of the range deletes that begin at these keys.
  struct Forget {
    std::vector<std::string> begins;
  };
  // Nor of any kill that on_deleted() has named.
  struct Tidied {};
  // Until then, or a call of the methods below, or a change in one of the disk's two counts.
  struct Rest {
    Instant until = kNever;
  };
  using Action = std::variant<Compact, Split, Join, Forget, Tidied, Rest>;

  CompactionPolicy(const Disk& disk, uint64_t bytes_worth_reclaiming);

  // Version 7.8 doesn't count the keys under a range delete when it chooses what to compact.
  void on_range_deleted(const Span& span);
  // Point deletes free nothing until a compaction happens to reach them. So a disk that is short has them
  // noted here, and then asks for a round of tidying from time to time.
  void on_deleted(const DeletedSpans& spans) { deleted_.add(spans); }
  void on_deleted_before_start() { deleted_before_start_.add(Span::subtree({})); }
  void tidy() { want(Chore::tidy); }

  Action next(Instant now);
  void on_refused();

 private:
  enum class Chore { reclaim, tidy, split, join };

  // The compaction of one span: whole if that fits, and else in slices.
  struct Job {
    enum class Step { to_try, tried, refused };

    Span span;
    Span piece;
    bool is_sliced = false;
    Step step = Step::to_try;
    size_t refusals = 0;  // Of this piece.
  };
  // One pass down the levels.
  struct Splitting {
    Span span;
    uint64_t most_bytes = 0;
    size_t next_level = 1;
    bool may_try_again = false;
  };

  void want(Chore chore);
  void begin(Chore chore);
  std::optional<Action> go_on_splitting();
  std::optional<Action> go_on_compacting(Instant now);
  void take_slice(const std::string& begin);
  void end_job(Instant now, bool is_done);
  std::optional<Action> go_on_reclaiming(Instant now);
  std::optional<Action> go_on_tidying();
  void put_off_stretch(Instant now);
  bool has_room_for_copy(uint64_t bytes) const;
  std::string last_key_of_slice(const std::string& begin);

  const Disk& disk_;
  const uint64_t table_bytes_;

  std::deque<Chore> wanted_;  // They take turns.
  std::optional<Chore> chore_;
  std::optional<Job> job_;              // For that chore.
  std::optional<Splitting> splitting_;  // For that job, if there is one.
  uint64_t refusals_seen_ = 0;
  uint64_t tables_at_last_join_ = 0;
  uint64_t tables_ = 0;  // In the last level, then.

  using TableEnd = std::pair<std::string, uint64_t>;  // Its last key, and its size.
  std::vector<TableEnd> table_ends_;                  // Sorted, and in a large store somewhat stale.
  size_t slices_of_listing_ = 0;

  KilledSpans killed_;
  std::vector<KilledSpans::Stretch> stretches_;  // The last is next.
  Instant reclaim_again_at_ = kNever;

  DeletedSpans deleted_;
  DeletedSpans round_;  // Kept apart, so that new kills at low keys can't starve the high ones.
  DeletedSpans deleted_before_start_;
  bool round_is_new_ = false;
  uint64_t bytes_tidied_ = 0;
};

}  // namespace larch::storage
