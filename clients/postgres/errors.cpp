// Turns exceptions into PostgreSQL's errors.
#include "postgres_api.h"

namespace larch_fdw {
namespace {

int code_of(larch::Status status) {
  switch (status) {
    case larch::Status::denied:
      return ERRCODE_INSUFFICIENT_PRIVILEGE;
    case larch::Status::view_lost:
      return ERRCODE_SNAPSHOT_TOO_OLD;
    case larch::Status::limit:
      return ERRCODE_PROGRAM_LIMIT_EXCEEDED;
    case larch::Status::invalid:
      return ERRCODE_FDW_ERROR;
    default:
      return ERRCODE_FDW_UNABLE_TO_ESTABLISH_CONNECTION;
  }
}

// A subscript or a label may hold any bytes, and a message must be valid text.
const char* message_from(std::string_view text) {
  auto* copy = static_cast<char*>(palloc_extended(text.size() + 1, MCXT_ALLOC_NO_OOM | MCXT_ALLOC_ZERO));
  if (copy == nullptr) return "out of memory";
  text.copy(copy, text.size());
  if (!pg_verifymbstr(copy, static_cast<int>(text.size()), /*noError=*/true))
    std::replace_if(
        copy, copy + text.size(), [](char byte) { return byte <= 0; }, '?');
  return copy;
}

}  // namespace

Caught describe_exception() noexcept {
  try {
    throw;
  } catch (const PostgresError& error) {
    return {.data = error.data};
  } catch (const Failure& failure) {
    return {.code = failure.code,
            .message = message_from(failure.message),
            .hint = failure.hint.empty() ? nullptr : message_from(failure.hint)};
  } catch (const larch::Error& error) {
    return {.code = code_of(error.status()), .message = message_from(std::string("Larch: ") + error.what())};
  } catch (const std::bad_alloc&) {
    return {.code = ERRCODE_OUT_OF_MEMORY, .message = "out of memory"};
  } catch (const std::exception& error) {
    return {.code = ERRCODE_INTERNAL_ERROR, .message = message_from(error.what())};
  }
}

void report(const Caught& caught) {
  if (caught.data != nullptr) ReThrowError(caught.data);
  ereport(ERROR, errcode(caught.code), errmsg("%s", caught.message),
          caught.hint == nullptr ? 0 : errhint("%s", caught.hint));
  pg_unreachable();
}

}  // namespace larch_fdw
