#include "server/rights/duties.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace larch::server {
namespace {

// A verb that is not listed is for operators who may do everything. No answer to a watcher may hold a value
// or a subscript from the database.
Duty duty_for(std::string_view verb) {
  const auto is_among = [&](std::initializer_list<std::string_view> verbs) {
    return std::ranges::count(verbs, verb) > 0;
  };
  if (is_among({"status", "release", "sessions", "locks", "acts", "rights", "usage"})) return Duty::watch;
  if (verb.starts_with("files_") ||
      is_among({"log_read", "log_changes", "log_archived", "log_reported", "backed_up"}))
    return Duty::backup;
  return Duty::everything;
}

}  // namespace

bool fit_to_duty(const RightsPtr& rights, wire::AdminCall& call) {
  if (!rights) return true;
  if (rights->duty() == Duty::watch && call.verb == "locks") {
    // A lock's subscripts may name a patient, and a choice of locks by name would give them away.
    const auto asked = nlohmann::json::parse(call.arguments);
    if (!asked.value("ref", "").empty()) return false;
    call.arguments = nlohmann::json{{"oldest", asked.value("oldest", SIZE_MAX)}, {"bare", true}}.dump();
  }
  if (rights->duty() == Duty::watch && (call.verb == "rights" || call.verb == "acts")) {
    auto asked = nlohmann::json::parse(call.arguments);
    asked["bare"] = true;
    call.arguments = asked.dump();
  }
  return rights->duty() >= duty_for(call.verb);
}

}  // namespace larch::server
