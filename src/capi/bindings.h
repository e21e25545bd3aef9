#pragma once

#include <functional>

#include "capi/larch.h"

// For bindings that are linked with the library's objects.
namespace larch::capi {

// As Ticket::notify_on_loop.
void notify_on_loop(larch_call& call, std::function<void()> task);

}  // namespace larch::capi
