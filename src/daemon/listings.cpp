#include "daemon/listings.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "tree/zwr.h"

namespace larch::server {
namespace {

using nlohmann::json;

// JSON can't hold bytes that aren't UTF-8, and a reference may.
std::string text_of(const json& value) { return value.dump(-1, ' ', false, json::error_handler_t::replace); }

json row_of(const wire::Owner& owner, Duration age) {
  return {{"machine", owner.machine},
          {"process", owner.process},
          {"user", owner.user},
          {"program", owner.program},
          {"age_ms", age / 1ms}};
}

std::function<std::string()> list_sessions(const state::Machine& machine, const json& arguments) {
  return [sessions = machine.sessions(SessionId{arguments.value<uint64_t>("after", 0)})] {
    json page = {{"rows", json::array()}};
    for (const state::SessionInfo& session : sessions) {
      json& row = page["rows"].emplace_back(row_of(session.owner, session.age));
      row.update({{"id", session.id.value},
                  {"lease_left_ms", session.lease_left / 1ms},
                  {"ending", session.ending},
                  {"locks", session.locks}});
    }
    if (sessions.size() == state::kRowsInListing) page["next"] = sessions.back().id.value;
    return text_of(page);
  };
}

state::LockPage locks_asked_for(const state::Machine& machine, const json& arguments) {
  if (arguments.contains("oldest"))
    return {machine.oldest_locks(std::min(arguments.at("oldest").get<size_t>(), state::kRowsInListing))};
  const std::string reference = arguments.value("ref", "");
  const auto after = arguments.value("after", std::vector<char>());
  return machine.locks(reference.empty() ? Key{} : parse_lock_name(reference),
                       {{after.begin(), after.end()}});
}

std::function<std::string()> list_locks(const state::Machine& machine, const json& arguments) {
  return [found = locks_asked_for(machine, arguments)] {
    json page = {{"rows", json::array()}};
    for (const state::LockInfo& lock : found.locks) {
      json& row = page["rows"].emplace_back(row_of(lock.owner, lock.age));
      row.update({{"name", format_reference(lock.name)},
                  {"mode", lock.mode == LockMode::shared ? "shared" : "exclusive"},
                  {"count", lock.count},
                  {"session", lock.session.value}});
    }
    if (!found.next.empty())
      page["next"] = std::vector<char>(found.next.bytes.begin(), found.next.bytes.end());
    return text_of(page);
  };
}

std::function<std::string()> digest(state::Machine& machine, storage::RocksStore& store,
                                    const std::string& arguments, const std::stop_token& stop) {
  auto compute = machine.take_digest_job({json::parse(arguments).at("token").get<uint64_t>()}, stop);
  if (!compute) throw Error(Status::view_lost, "this server has not reached that mark, or has lost its view");
  return [compute = std::move(compute), &store, stop] {
    // First, since a bad block that the digest met would stop the server. And that reads no filter.
    try {
      store.check_tables(stop);
    } catch (const storage::Damaged& damage) {
      throw Error(Status::unavailable,
                  fmt::format("its store is DAMAGED, and it will copy a sound one: {}", damage.what()));
    }
    return text_of({{"digest", compute()}});
  };
}

}  // namespace

std::function<std::string()> prepare_listing(state::Machine& machine, storage::RocksStore& store,
                                             const wire::AdminCall& call, const std::stop_token& stop) {
  if (call.verb == "sessions") return list_sessions(machine, json::parse(call.arguments));
  if (call.verb == "locks") return list_locks(machine, json::parse(call.arguments));
  if (call.verb == "acts") return [acts = machine.acts()] { return codec::encode(acts); };
  if (call.verb == "verify_digest") return digest(machine, store, call.arguments, stop);
  throw Error(Status::invalid, "this server does not know that verb");
}

}  // namespace larch::server
