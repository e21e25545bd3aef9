#include "admin/listings.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/table.h"

namespace larch::admin {
namespace {

using nlohmann::json;

Row with_owner(Row row, const json& record) {
  row.insert(row.end(),
             {record.at("machine"), record.at("process").dump(), record.at("user"), record.at("program")});
  return row;
}

// The pages are of different instants, but what stays throughout is listed once.
std::string fetch_pages(Client& client, const std::string& verb, json arguments) {
  std::string rows;
  for (;;) {
    const json page = json::parse(client.call_leader(verb, arguments.dump()));
    for (const json& row : page.at("rows")) rows += (rows.empty() ? "" : ",") + row.dump();
    if (!page.contains("next")) return '[' + rows + ']';
    arguments["after"] = page.at("next");
  }
}

}  // namespace

std::string fetch_locks(Client& client, const std::string& reference) {
  return fetch_pages(client, "locks", {{"ref", reference}});
}

std::string fetch_sessions(Client& client) { return fetch_pages(client, "sessions", json::object()); }

std::string format_oldest_locks(Client& client, ServerId leader, size_t most) {
  const Answer page = client.ask(leader, "locks", json{{"oldest", most}}.dump());
  if (page.status != Status::ok) return "The locks can't be listed: " + page.body + '\n';
  return format_locks(json::parse(page.body).at("rows").dump(), most);
}

std::string format_locks(const std::string& locks, size_t most) {
  auto list = json::parse(locks).get<std::vector<json>>();
  std::ranges::stable_sort(list, std::greater(),
                           [](const json& lock) { return lock.at("age_ms").get<uint64_t>(); });
  list.resize(std::min(most, list.size()));
  std::vector<Row> rows = {
      {"LOCK", "MODE", "STATE", "AGE", "SESSION", "MACHINE", "PROCESS", "USER", "PROGRAM"}};
  for (const json& lock : list) {
    const uint64_t count = lock.at("count");
    std::string state = count == 0 ? "waiting" : "held";
    if (count > 1) state += " x" + std::to_string(count);
    rows.push_back(with_owner(
        {lock.at("name"), lock.at("mode"), state, format_age(lock.at("age_ms")), lock.at("session").dump()},
        lock));
  }
  return format_table(rows);
}

std::string format_sessions(const std::string& sessions) {
  std::vector<Row> rows = {
      {"SESSION", "STATE", "AGE", "LEASE", "LOCKS", "MACHINE", "PROCESS", "USER", "PROGRAM"}};
  for (const json& session : json::parse(sessions)) {
    rows.push_back(with_owner({session.at("id").dump(), session.at("ending").get<bool>() ? "ending" : "open",
                               format_age(session.at("age_ms")), format_age(session.at("lease_left_ms")),
                               session.at("locks").dump()},
                              session));
  }
  return format_table(rows);
}

void end_session(Client& client, SessionId session) {
  client.call_leader("session_end", json{{"id", session.value}}.dump());
}

}  // namespace larch::admin
