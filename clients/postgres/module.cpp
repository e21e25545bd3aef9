// What PostgreSQL finds in the library.
#include "executor.h"
#include "fileman.h"
#include "instant.h"
#include "planner.h"
#include "table.h"

// NOLINTBEGIN: PostgreSQL chooses these names.
extern "C" {

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(larch_fdw_handler);
PG_FUNCTION_INFO_V1(larch_fdw_validator);

void _PG_init() {
  larch_fdw::hook_statistics();
  larch_fdw::hook_executor();
}

Datum larch_fdw_handler(FunctionCallInfo /*none*/) {
  FdwRoutine* routine = makeNode(FdwRoutine);
  larch_fdw::add_planning(*routine);
  larch_fdw::add_scanning(*routine);
  routine->ImportForeignSchema = larch_fdw::import_files;
  PG_RETURN_POINTER(routine);
}

Datum larch_fdw_validator(PG_FUNCTION_ARGS) {
  List* options = untransformRelOptions(PG_GETARG_DATUM(0));
  larch_fdw::entry([&] { larch_fdw::validate(larch_fdw::options_in(options), PG_GETARG_OID(1)); });
  PG_RETURN_VOID();
}
}
// NOLINTEND
