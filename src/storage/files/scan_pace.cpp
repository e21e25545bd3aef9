#include "storage/files/scan_pace.h"

#include <algorithm>
#include <thread>
#include <utility>

namespace larch::storage {
namespace {

constexpr Duration kPeriod = 100ms;
constexpr Duration kEndOfScan = 1s;
constexpr uint64_t kSyncsOfBusyPeriod = 5;  // With fewer, few are there to be delayed.
constexpr uint64_t kSyncsPerSlowOne = 5;
constexpr double kLeastRate = ScanPace::kLeastBytesPerSecond;
constexpr double kRise = 1.1;
constexpr double kFall = 0.6;

}  // namespace

void ScanPace::on_sync(Instant ended, Duration took) {
  const MutexLock lock(mutex_);
  adjust(ended);
  if (usual_ == Duration()) usual_ = took;
  ++period_.syncs;
  if (took > usual_) ++period_.slow_syncs;
  if (rate_ == kLeastRate || ended > paid_until_ + kEndOfScan)
    usual_ += took > usual_ ? usual_ * 9 / 200 : -usual_ / 200;
}

Duration ScanPace::pause_after(Instant now, uint64_t bytes) {
  const MutexLock lock(mutex_);
  adjust(now);
  period_.bytes += bytes;
  paid_until_ = std::max(paid_until_, now - 1ms) + duration_of(static_cast<double>(bytes) / rate_);
  return std::max(paid_until_ - now, Duration());
}

void ScanPace::adjust(Instant now) {
  const Duration length = now - period_.began;
  if (length < kPeriod) return;
  const Period past = std::exchange(period_, {now});
  if (past.syncs < kSyncsOfBusyPeriod) {
    // A disk that has nearly stopped makes few syncs too, but slow ones.
    if (past.slow_syncs == 0) rate_ = std::min(rate_ * 4, kNoLimit);
    return;
  }
  const double reached = static_cast<double>(past.bytes) / seconds_in(length);
  const bool hurts = past.slow_syncs * kSyncsPerSlowOne > past.syncs;
  rate_ =
      std::max(hurts ? std::min(rate_, reached) * kFall : std::min(rate_ * kRise, 2 * reached), kLeastRate);
}

ScanPace& ScanPace::of_process() {
  static auto* const kPace = new ScanPace;  // Never destroyed, since a scan may outlive main().
  return *kPace;
}

void ScanPace::wait_after(uint64_t bytes) {
  std::this_thread::sleep_for(of_process().pause_after(BootClock::now(), bytes));
}

}  // namespace larch::storage
