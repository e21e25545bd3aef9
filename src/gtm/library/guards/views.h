#pragma once

#include <string_view>

#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// Mends the keywords of VIEW that lose sets or crash where a region is remote.
void guard_views(const Interpreter& interpreter);

// That is known only once the region is open, which this sees to. It may raise an error of the engine's.
bool is_remote(const Interpreter& interpreter, std::string_view region);

// Loads the present $ZGBLDIR, and opens its region if it has only one. It may raise an error of the engine's.
void open_only_region(const Interpreter& interpreter);

// Whether the present $ZGBLDIR sends all of that global to the library. `name` has no caret. It opens the
// global's region, and so may raise an error of the engine's.
bool is_sent_to_library(const Interpreter& interpreter, const Settings& settings, std::string_view name);

}  // namespace larch::gtm
