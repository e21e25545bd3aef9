#pragma once

#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace larch::storage {

// Slows a flood of writes to what compaction keeps up with. RocksDB's own throttle cuts its rate again at
// every flush that adds to the backlog, down to 16 KB/s, at which not even leases can be renewed. This rate
// depends on the backlog's size alone, and has a floor that is above all but bulk traffic.
class WritePace {
 public:
  static constexpr uint64_t kLeastBytesPerSecond = 4 << 20;
  static constexpr uint64_t kLevel0FilesAtLeastRate = 32;

  explicit WritePace(uint64_t memtable_bytes) : memtable_bytes_(memtable_bytes) {}

  // Any thread's calls.
  void set_backlog(uint64_t level0_files, uint64_t backlog_bytes);
  uint64_t bytes_per_second() const { return bytes_per_second_; }  // 0 for no limit.

  // The writer's call: how long to wait before writing this much.
  Duration pause_before(Instant now, uint64_t bytes);

 private:
  const uint64_t memtable_bytes_;
  std::atomic<uint64_t> bytes_per_second_ = 0;
  Instant paid_until_;
};

}  // namespace larch::storage
