#pragma once

#include <string>
#include <vector>

#include "admin/status.h"

namespace larch::admin {

// How a cluster that can elect nobody could go on with the disks that it has.
struct LastResort {
  std::string account;  // For the operator: each disk's position, and what could be lost.
  std::vector<ServerId>
      forced;  // To be trusted, in this order. Empty if that would not help, or isn't needed.
};

LastResort plan_last_resort(const ClusterStatus& cluster);

}  // namespace larch::admin
