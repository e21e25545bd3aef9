#include "storage/compaction/write_pace.h"

#include <algorithm>

namespace larch::storage {
namespace {

constexpr uint64_t kUnpacedLevel0Files = 12;
// In memtables. RocksDB counts a byte about ten times for each level, so a healthy store can show hundreds.
constexpr uint64_t kUnpacedBacklog = 256;
constexpr uint64_t kBacklogAtLeastRate = 768;
constexpr Duration kBurst = 20ms;  // Unused time that later writes may spend.
// One huge write, such as a full atomic group, must not hold up those behind it for long.
constexpr Duration kLongestPause = 50ms;

// From 0 at `low` to 1 at `high`.
double position(uint64_t value, uint64_t low, uint64_t high) {
  return static_cast<double>(std::clamp(value, low, high) - low) / static_cast<double>(high - low);
}

}  // namespace

void WritePace::set_backlog(uint64_t level0_files, uint64_t backlog_bytes) {
  const double pressure =
      std::max(position(level0_files, kUnpacedLevel0Files, kLevel0FilesAtLeastRate),
               position(backlog_bytes / memtable_bytes_, kUnpacedBacklog, kBacklogAtLeastRate));
  bytes_per_second_ = pressure > 0 ? static_cast<uint64_t>(kLeastBytesPerSecond / pressure) : 0;
}

Duration WritePace::pause_before(Instant now, uint64_t bytes) {
  const uint64_t rate = bytes_per_second_;
  if (rate == 0) return {};
  const Duration cost = Duration(1s) * static_cast<int64_t>(bytes) / static_cast<int64_t>(rate);
  paid_until_ = std::min(std::max(paid_until_, now - kBurst) + cost, now + kLongestPause);
  return std::max(paid_until_ - now, Duration{});
}

}  // namespace larch::storage
