#pragma once

#include "gtm/library/locks/lock_names.h"

namespace larch::gtm {

// Notes the arguments of each call of YottaDB's ydb_lock_s and ydb_lock_st.
void watch_api_names(const Interpreter& interpreter);
// Those of the call that is running, once the engine has checked them. Call it with signals postponed.
LockNames api_names();

}  // namespace larch::gtm
