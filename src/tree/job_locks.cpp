#include "tree/job_locks.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "tree/operations.h"

namespace larch {

Key job_lock(uint32_t job) { return Key::of(local_lock_name("%LarchJob"), int64_t{job}); }

uint32_t job_named(const Key& lock) {
  if (!is_job_lock(lock)) return 0;
  const std::string digits = lock.subscripts().front();
  uint32_t job = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), job);
  return is_job(job) && lock == job_lock(job) ? job : 0;
}

bool is_job_lock(const Key& name) {
  // Processes of 0.9.0 also take the second. Never destroyed, since a program may lock as it exits.
  static const auto& kRoots =
      *new std::array{Key::of(local_lock_name("%LarchJob")), Key::of(local_lock_name("%LarchShares"))};
  return std::ranges::any_of(kRoots, [&](const Key& root) {
    return root.contains(name) && name.depth() == 1 &&
           name.bytes.size() <= root.child(int64_t{kLastJob}).bytes.size();
  });
}

}  // namespace larch
