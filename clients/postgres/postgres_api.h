#pragma once

// PostgreSQL's headers redefine names of the C library, so every other header comes first.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <chrono>
#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "client/client.h"
#include "tree/spans.h"
#include "tree/subscript.h"
#include "tree/zwr.h"

// clang-format off
extern "C" {
#include <postgres.h>

#include <access/htup_details.h>
#include <access/parallel.h>
#include <access/reloptions.h>
#include <access/stratnum.h>
#include <access/sysattr.h>
#include <access/table.h>
#include <access/xact.h>
#include <catalog/pg_attribute.h>
#include <catalog/pg_foreign_server.h>
#include <catalog/pg_foreign_table.h>
#include <catalog/pg_type.h>
#include <commands/defrem.h>
#include <commands/explain.h>
#include <commands/vacuum.h>
#include <common/pg_prng.h>
#include <executor/executor.h>
#include <foreign/fdwapi.h>
#include <foreign/foreign.h>
#include <mb/pg_wchar.h>
#include <miscadmin.h>
#include <nodes/makefuncs.h>
#include <nodes/nodeFuncs.h>
#include <optimizer/clauses.h>
#include <optimizer/cost.h>
#include <optimizer/optimizer.h>
#include <optimizer/pathnode.h>
#include <optimizer/paths.h>
#include <optimizer/planmain.h>
#include <optimizer/restrictinfo.h>
#include <parser/parse_coerce.h>
#include <storage/ipc.h>
#include <tcop/pquery.h>
#include <utils/array.h>
#include <utils/builtins.h>
#include <utils/date.h>
#include <utils/datetime.h>
#include <utils/fmgroids.h>
#include <utils/lsyscache.h>
#include <utils/memutils.h>
#include <utils/numeric.h>
#include <utils/rel.h>
#include <utils/resowner.h>
#include <utils/selfuncs.h>
#include <utils/snapmgr.h>
#include <utils/typcache.h>
}
// clang-format on

// PostgreSQL fails by longjmp, which runs no destructor, and C++ by exceptions, which PostgreSQL can't catch.
// So PostgreSQL enters through entry(), and code with anything to destroy calls it through postgres().
namespace larch_fdw {

struct PostgresError {
  ErrorData* data;
  bool is_about_data() const { return ERRCODE_TO_CATEGORY(data->sqlerrcode) == ERRCODE_DATA_EXCEPTION; }
};

struct Failure {
  int code;  // An SQLSTATE.
  std::string message;
  std::string hint;
};

// `work` must have nothing to destroy, and must not throw.
template <class Work>
void run_in_postgres(const Work& work) {
  MemoryContext context = CurrentMemoryContext;
  ErrorData* volatile failure = nullptr;
  PG_TRY();
  work();
  PG_CATCH();
  MemoryContextSwitchTo(context);
  failure = CopyErrorData();
  FlushErrorState();
  PG_END_TRY();
  if (failure != nullptr) throw PostgresError{failure};
}

template <class Work>
auto postgres(const Work& work) {
  if constexpr (std::is_void_v<decltype(work())>) {
    run_in_postgres(work);
  } else {
    decltype(work()) result{};
    run_in_postgres([&] { result = work(); });
    return result;
  }
}

// Of the exception that is being handled. The texts are copied into PostgreSQL's memory.
struct Caught {
  ErrorData* data = nullptr;
  int code = 0;
  const char* message = nullptr;
  const char* hint = nullptr;
};
Caught describe_exception() noexcept;
[[noreturn]] void report(const Caught& caught);

template <class Work>
auto entry(const Work& work) {
  Caught caught;
  try {
    return work();
  } catch (...) {
    caught = describe_exception();
  }
  report(caught);
}

inline void check_for_interrupts() {
  if (INTERRUPTS_PENDING_CONDITION()) postgres([] { CHECK_FOR_INTERRUPTS(); });
}

// An object that ends with the current memory context, so also when its statement fails.
template <class T, class... Arguments>
T* make_in_context(Arguments&&... arguments) {
  auto* ending =
      static_cast<MemoryContextCallback*>(postgres([] { return palloc0(sizeof(MemoryContextCallback)); }));
  auto* made = new T(std::forward<Arguments>(arguments)...);
  ending->func = [](void* object) { delete static_cast<T*>(object); };
  ending->arg = made;
  MemoryContextRegisterResetCallback(CurrentMemoryContext, ending);
  return made;
}

// Where Larch would stop the process. That would restart all of PostgreSQL, so this fails the statement.
#define FDW_CHECK(condition) \
  ((condition) ? void() : throw std::logic_error(fmt::format("broken invariant: {}", #condition)))

}  // namespace larch_fdw
