#pragma once

#include "gateway/gnp/protocol.h"

namespace larch::gnp {

// Whether it is a valid read or update with this number's digits anywhere in its reference or its value.
bool mentions(const Request& request, uint32_t number);

}  // namespace larch::gnp
