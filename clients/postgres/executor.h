#pragma once

#include "postgres_api.h"

namespace larch_fdw {

void add_scanning(FdwRoutine& routine);  // With EXPLAIN and ANALYZE.

}  // namespace larch_fdw
