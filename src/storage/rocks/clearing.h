#pragma once

#include <vector>

#include "base/time.h"
#include "storage/rocks/engine.h"

namespace larch::storage {

class Seeker;

// Chooses how each killed span leaves the store. Point deletes cost in proportion to the nodes, so they are
// rationed. A range delete costs nothing at once, but slows reads until its memtable has been flushed.
// For the writing thread.
class Clearing {
 public:
  struct Cleared {
    const Span* span;
    size_t point_deletes = 0;
    bool by_range = false;
  };

  // Every session waits for a write. So once one of very many spans has taken `patience`, the rest go unread.
  Clearing(Engine& engine, size_t most_point_deletes, Duration patience = 250ms)
      : engine_(engine), most_point_deletes_(most_point_deletes), patience_(patience) {}

  // The spans are those of one write, which must be followed by after_write().
  std::vector<Cleared> add(Instant now, const std::vector<Span>& spans, rocksdb::WriteBatch& batch);
  void after_write(Instant now) { switch_memtable_if_due(now); }

 private:
  uint64_t keys_in_memory(const Span& span) const;
  bool delete_each(Seeker& nodes, const Span& span, size_t most, rocksdb::WriteBatch& batch);
  void charge_for_seek(uint64_t bytes);
  bool switch_memtable_if_due(Instant now);

  Engine& engine_;
  const size_t most_point_deletes_;
  const Duration patience_;
  Instant paid_until_;  // For the keys that have been read for point deletes.
  size_t range_deletes_in_memtable_ = 0;
  uint64_t killed_in_memtable_ = 0;  // Keys, by those range deletes.
  Instant next_switch_;
  size_t failed_tries_ =
      0;  // In this write. One that unpacks long values counts as several, even if it succeeds.
};

}  // namespace larch::storage
