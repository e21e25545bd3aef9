#pragma once

#include <cstdint>

#include "base/threads/mutex.h"
#include "base/time.h"

namespace larch::storage {

// Lets scans of the whole store read as fast as they can without slowing the log's syncs by much. A disk's
// queue is shared, so at full speed each commit would wait behind megabytes. Any thread may call.
class ScanPace {
 public:
  static constexpr uint64_t kLeastBytesPerSecond = 32 << 20;

  void on_sync(Instant ended, Duration took);
  // How long a scan should wait, now that it has read this much more.
  Duration pause_after(Instant now, uint64_t bytes);

  static ScanPace& of_process();
  static void wait_after(uint64_t bytes);  // By that one.

 private:
  static constexpr double kNoLimit = 1e12;

  void adjust(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  // Since the last adjustment.
  struct Period {
    Instant began;
    uint64_t syncs = 0;
    uint64_t slow_syncs = 0;
    uint64_t bytes = 0;
  };

  Mutex mutex_;
  Period period_ ABSL_GUARDED_BY(mutex_);
  // Nine syncs in ten are quicker than this while nothing scans, or only at the least rate.
  Duration usual_ ABSL_GUARDED_BY(mutex_){};
  double rate_ ABSL_GUARDED_BY(mutex_) = kNoLimit;
  Instant paid_until_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace larch::storage
