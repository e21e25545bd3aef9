#pragma once

#include "base/id.h"

namespace larch::server {

// A leader numbers the inputs of its term from 1 as it takes them, and they apply in that order.
using InputNumber = Id<struct InputTag>;

}  // namespace larch::server
