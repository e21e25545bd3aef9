#include "tree/status.h"

#include <array>

namespace larch {

std::string_view name_of(Status status) {
  static constexpr std::array kNames = {
      "ok",          "retry",           "invalid",  "limit",   "condition_failed", "lock_timeout",
      "cancelled",   "deadlock",        "aborted",  "expired", "unknown_session",  "view_lost",
      "unavailable", "outcome_unknown", "conflict", "denied"};
  static_assert(kNames.size() == static_cast<size_t>(last_value(Status{})) + 1);
  return kNames.at(static_cast<size_t>(status));
}

}  // namespace larch
