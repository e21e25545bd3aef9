#include "gateway/omi/port/reply_watch.h"

#include <algorithm>
#include <thread>

#include "gateway/omi/port/proc.h"

namespace larch::omi {
namespace {

constexpr Duration kLongestWait = 50ms;
constexpr Duration kBetweenLooks = 20us;
constexpr int kShareOfTime = 50;  // It takes one part in so many.
constexpr Duration kLongestBurst = 1s;

bool await(absl::FunctionRef<bool()> holds) {
  for (const Instant end = BootClock::now() + kLongestWait; !holds();) {
    if (BootClock::now() > end) return holds();
    std::this_thread::sleep_for(kBetweenLooks);
  }
  return true;
}

// With their processor times. Ids wrap round, and so do their differences.
std::map<uint32_t, Duration> candidates(uid_t user, const Readers& known, uint32_t newest) {
  std::map<uint32_t, Duration> found;
  for (const uint32_t id : known.ids) found[id];
  if (known.ids.empty() || newest != known.newest_process) {
    for (const uint32_t id : proc::all_processes()) {
      const bool is_new = id - known.newest_process - 1 < newest - known.newest_process;
      if ((known.ids.empty() || is_new) && proc::is_of_user(id, user)) found[id];
    }
  }
  for (auto& [id, work] : found) work = proc::work_of(id);
  return found;
}

}  // namespace

void ReplyWatch::send(Need need, uid_t user, Readers& readers, absl::FunctionRef<void()> write,
                      absl::FunctionRef<bool()> is_read) {
  const Instant began = BootClock::now();
  if (paid_for_at_ > began + kShareOfTime * kLongestBurst / (need == Need::first ? 1 : 10)) return write();
  // A neighbour may still be at work on a reply of its own.
  if (need == Need::first && readers.ids.size() > 1)
    await([&] { return std::ranges::none_of(readers.ids, proc::is_runnable); });

  Readers seen{.as_of = BootClock::now(), .newest_process = proc::newest_process()};
  const std::map<uint32_t, Duration> before = candidates(user, readers, seen.newest_process);
  write();
  if (!before.empty() && await(is_read)) {
    for (const auto& [id, work] : before) {
      if (proc::is_runnable(id) || proc::work_of(id) > work) seen.ids.push_back(id);
    }
    readers = std::move(seen);
  }
  paid_for_at_ = std::max(paid_for_at_, began) + kShareOfTime * (BootClock::now() - began);
}

}  // namespace larch::omi
