#include "admin/listings.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/table.h"
#include "tree/zwr.h"

namespace larch::admin {
namespace {

using nlohmann::json;

// Returns the next page's `after`.
Key add_page(std::string_view page, Locks& locks) {
  codec::Decoder decoder(page);
  Key next = decoder.next<Key>();
  while (!decoder.done()) locks.push_back(decoder.next<state::LockInfo>());
  return next;
}

const char* name_of(LockMode mode) { return mode == LockMode::shared ? "shared" : "exclusive"; }

// JSON can't hold bytes that aren't UTF-8, and an owner's names may.
std::string json_string(const std::string& text) {
  return json(text).dump(-1, ' ', true, json::error_handler_t::replace);
}

}  // namespace

Locks fetch_locks(Client& client, const std::string& reference) {
  Locks locks;
  Key after;
  do {
    const json arguments{{"ref", reference},
                         {"after", std::vector<char>(after.bytes.begin(), after.bytes.end())}};
    after = add_page(client.call_leader("locks", arguments.dump()), locks);
  } while (!after.empty());
  return locks;
}

std::string fetch_sessions(Client& client) {
  std::string rows;
  for (json arguments = json::object();;) {
    const json page = json::parse(client.call_leader("sessions", arguments.dump()));
    for (const json& row : page.at("rows")) rows += (rows.empty() ? "" : ",") + row.dump();
    if (!page.contains("next")) return '[' + rows + ']';
    arguments["after"] = page.at("next");
  }
}

std::string format_oldest_locks(Client& client, ServerId leader, size_t most) {
  const Answer page = client.ask(leader, "locks", json{{"oldest", most}}.dump());
  if (page.status != Status::ok) return "The locks can't be listed: " + page.body + '\n';
  Locks locks;
  add_page(page.body, locks);
  return format_locks(locks, most);
}

std::string format_locks(const Locks& locks, size_t most) {
  std::vector<std::pair<int64_t, size_t>> order;  // The oldest first.
  order.reserve(locks.size());
  for (const state::LockInfo& lock : locks) order.emplace_back(-(lock.age / 1ms), order.size());
  std::ranges::sort(order);
  order.resize(std::min(most, order.size()));
  std::vector<Row> rows = {
      {"LOCK", "MODE", "STATE", "AGE", "SESSION", "MACHINE", "PROCESS", "USER", "PROGRAM", "LABEL"}};
  for (const auto& place : order) {
    const auto& [name, mode, count, session, owner, age] = locks[place.second];
    std::string state = count == 0 ? "waiting" : "held";
    if (count > 1) state += " x" + std::to_string(count);
    rows.push_back({list_reference(name), name_of(mode), state, format_age(age / 1ms),
                    std::to_string(session.value), owner.machine, std::to_string(owner.process), owner.user,
                    owner.program, owner.label.value});
  }
  return format_table(std::move(rows));
}

std::string locks_as_json(const Locks& locks) {
  std::string text = "[";
  for (const auto& [name, mode, count, session, owner, age] : locks) {
    if (text.size() > 1) text += ',';
    text += fmt::format(R"({{"age_ms":{},"count":{},"label":{},"machine":{},"mode":"{}","name":{},)"
                        R"("process":{},"program":{},"session":{},"user":{}}})",
                        age / 1ms, count, json_string(owner.label.value), json_string(owner.machine),
                        name_of(mode), json_string(list_reference(name)), owner.process,
                        json_string(owner.program), session.value, json_string(owner.user));
  }
  return std::move(text) + "]\n";
}

Row with_headings_of_rates(Row row) {
  row.insert(row.end(), {"READS/S", "WRITES/S", "WAITING", "REWINDS/S"});
  return row;
}

void add_rates(const json& rates, Row& row) {
  for (const char* name : {"reads_per_s", "writes_per_s", "waiting", "rewinds_per_s"}) {
    const double rate = rates.value(name, 0.0);
    row.push_back(rate == 0 ? "-" : fmt::format("{:.{}f}", rate, rate < 10 ? 2 : 0));
  }
}

std::string format_sessions(const std::string& sessions, size_t most) {
  std::vector<Row> rows = {with_headings_of_rates({"SESSION", "STATE", "AGE", "LEASE", "LOCKS", "MACHINE",
                                                   "PROCESS", "USER", "PROGRAM", "JOB", "ROUTINE"})};
  rows.front().emplace_back("LABEL");
  for (const json& session : json::parse(sessions)) {
    if (rows.size() > most) break;
    const std::string routine = session.value("routine", "");
    const char* unended = session.contains("silent") ? "silent" : "open";
    rows.push_back({session.at("id").dump(), session.at("ending").get<bool>() ? "ending" : unended,
                    format_age(session.at("age_ms")), format_age(session.at("lease_left_ms")),
                    session.at("locks").dump(), session.at("machine"), session.at("process").dump(),
                    session.at("user"), session.at("program"),
                    session.contains("job") ? session.at("job").dump() : "-",
                    routine.empty() ? "-" : routine});
    add_rates(session, rows.back());
    rows.back().push_back(session.value("label", ""));
  }
  return format_table(rows);
}

void end_session(Client& client, SessionId session) {
  client.call_leader("session_end", json{{"id", session.value}}.dump());
}

}  // namespace larch::admin
