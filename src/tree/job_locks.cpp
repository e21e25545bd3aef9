#include "tree/job_locks.h"

#include <algorithm>
#include <array>

#include "tree/operations.h"

namespace larch {

bool is_job_lock(const Key& name) {
  // Processes of 0.8.0 also take the second. Never destroyed, since a program may lock as it exits.
  static const auto& kRoots =
      *new std::array{Key::of(local_lock_name("%LarchJob")), Key::of(local_lock_name("%LarchShares"))};
  constexpr int kLongestNumber = 99'999'999;
  return std::ranges::any_of(kRoots, [&](const Key& root) {
    return root.contains(name) && name.depth() == 1 &&
           name.bytes.size() <= root.child(kLongestNumber).bytes.size();
  });
}

}  // namespace larch
