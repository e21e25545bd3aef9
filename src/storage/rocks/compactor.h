#pragma once

#include <deque>

#include "base/threads/mutex.h"
#include "base/threads/workers.h"
#include "storage/compaction/policy.h"
#include "storage/rocks/engine.h"

namespace larch::storage {

// Shows CompactionPolicy the store, and carries out its actions on a thread of its own. It keeps notes in the
// store, so that the next start goes on. Those only say where to look, so an old one is never wrong.
class Compactor final : private CompactionPolicy::Disk {
 public:
  Compactor(Engine& engine, uint64_t bytes_worth_reclaiming);
  ~Compactor() override;

  // Adds a range delete and its note. on_range_deleted() follows the write.
  static void delete_range(const Span& span, rocksdb::WriteBatch& batch);

  // Any thread's calls. CompactionPolicy explains the first three.
  void on_range_deleted(const Span& span);
  void on_deleted(const std::vector<Span>& spans);
  void tidy();
  void wake_if_due(Instant now);
  void wait_until_idle() { thread_->wait_until_idle(); }

 private:
  // What the policy has yet to hear, since an action may take minutes.
  struct News {
    std::deque<Span> range_deleted;
    DeletedSpans deleted;
    bool wants_tidying = false;
  };

  DiskSpace space() const override { return engine_.space(); }
  Levels levels() const override;
  uint64_t bytes_in(const Span& span) const override;
  uint64_t bytes_that_readers_keep() const override;
  uint64_t tables_written() const override { return engine_.tables_written(); }
  uint64_t refusals() const override { return engine_.refusals(); }

  void read_notes();
  void wake();
  void work();
  void tell_news();
  void carry_out(const CompactionPolicy::Compact& asked);
  void carry_out(const CompactionPolicy::Split& split);
  void carry_out(const CompactionPolicy::Join& join);
  void carry_out(const CompactionPolicy::Forget& forget);
  void carry_out(const CompactionPolicy::Tidied& tidied);
  void carry_out(const CompactionPolicy::Rest& rest) { rests_until_ = rest.until; }
  bool compact(const Span& span, std::atomic<bool>* canceled = nullptr);

  Engine& engine_;
  CompactionPolicy policy_;  // The thread's.
  std::atomic<bool> stopping_ = false;
  std::atomic<Instant> rests_until_ = kNever;
  std::atomic<uint64_t> counts_seen_ = 0;
  Mutex mutex_;
  News news_ ABSL_GUARDED_BY(mutex_);
  bool is_untidy_ ABSL_GUARDED_BY(mutex_) = false;  // As the store's note has it.
  std::optional<Chores> thread_;
};

}  // namespace larch::storage
