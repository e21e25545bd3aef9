#pragma once

#include "postgres_api.h"

namespace larch_fdw {

// A ForeignScan's fdw_private. Each seek's value is the same place in fdw_exprs.
enum PlanPart { needed_columns, seek_levels, seek_relations };

void add_planning(FdwRoutine& routine);
void hook_statistics();

}  // namespace larch_fdw
