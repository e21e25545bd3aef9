#include "gtm/library/scratch/looks.h"

#include <algorithm>

#include "cache/glance.h"

namespace larch::gtm {
namespace {

constexpr size_t kMostRoots = 1024;
// A root's first glance takes a trip, and one of the agent's ranges. So a process that meets over 256 new
// roots in quick succession reads the rest as it would any nodes, and gets many with one fetch.
constexpr Duration kAllowancePerRoot = 100ms;
constexpr Duration kMostAllowance = 256 * kAllowancePerRoot;

}  // namespace

Page Looks::page_for(std::string_view root) {
  return {.root = {std::string(root)},
          .limit = cache::kGlanceNodes + (entry_of(root).is_one_of_many ? 1 : 0)};
}

void Looks::find(std::string_view root) {
  last_ = entries_.find(root);
  if (last_ != entries_.end()) return;
  if (entries_.size() == kMostRoots) entries_.clear();
  const Instant now = BootClock::now();
  const Instant then = std::max(allowance_spent_until_, now) + kAllowancePerRoot;
  const bool is_one_of_many = then > now + kMostAllowance;
  if (!is_one_of_many) allowance_spent_until_ = then;
  last_ = entries_.emplace(root, Entry{.is_one_of_many = is_one_of_many}).first;
}

}  // namespace larch::gtm
