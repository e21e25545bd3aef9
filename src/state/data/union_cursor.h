#pragma once

#include <memory>

#include "tree/reader.h"

namespace larch::state {

// The keys of both cursors. Where both have a key, `top` gives the value.
std::unique_ptr<Cursor> union_of(std::unique_ptr<Cursor> top, std::unique_ptr<Cursor> bottom);

}  // namespace larch::state
