#pragma once

#include "rights/rights.h"
#include "wire/cluster_messages.h"

namespace larch::server {

// Whether an operator with these rights may make the call. It may be changed to ask for less.
bool fit_to_duty(const RightsPtr& rights, wire::AdminCall& call);

}  // namespace larch::server
