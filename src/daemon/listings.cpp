#include "daemon/listings.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "rights/rights.h"
#include "tree/zwr.h"

namespace larch::server {
namespace {

using nlohmann::json;

// JSON can't hold bytes that aren't UTF-8, and a reference may.
std::string text_of(const json& value) { return value.dump(-1, ' ', false, json::error_handler_t::replace); }

std::vector<state::SessionInfo> sessions_asked_for(const state::Machine& machine, const json& arguments) {
  if (!arguments.contains("ids")) return machine.sessions(SessionId{arguments.value<uint64_t>("after", 0)});
  if (arguments.at("ids").size() >= state::kRowsInListing)
    throw Error(Status::limit, "too many sessions are named");
  std::vector<state::SessionInfo> found;
  for (const uint64_t id : arguments.at("ids")) {
    for (state::SessionInfo& next : machine.sessions(SessionId{id - 1}, 1)) {
      if (next.id.value == id) found.push_back(std::move(next));
    }
  }
  return found;
}

std::function<std::string()> list_sessions(const state::Machine& machine, const json& arguments) {
  return [sessions = sessions_asked_for(machine, arguments)] {
    json page = {{"rows", json::array()}};
    for (const state::SessionInfo& session : sessions) {
      page["rows"].push_back({{"id", session.id.value},
                              {"machine", session.owner.machine},
                              {"process", session.owner.process},
                              {"user", session.owner.user},
                              {"program", session.owner.program},
                              {"label", session.owner.label.value},
                              {"release", session.owner.release},
                              {"age_ms", session.age / 1ms},
                              {"lease_left_ms", session.lease_left / 1ms},
                              {"ending", session.ending},
                              {"locks", session.locks}});
      if (session.silent) page["rows"].back()["silent"] = true;
      if (session.job != 0) page["rows"].back()["job"] = session.job;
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

// The next page's `after`, and then the rows. As JSON, a million took half a minute.
std::function<std::string()> list_locks(const state::Machine& machine, const json& arguments) {
  state::LockPage locks = locks_asked_for(machine, arguments);
  if (arguments.value("bare", false)) {
    for (state::LockInfo& lock : locks.locks) lock.name = Key::of(lock.name.name());
  }
  return [found = std::move(locks)] {
    std::string page = codec::encode(found.next);
    for (const state::LockInfo& lock : found.locks) codec::Encoder(page).put(lock);
    return page;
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

std::function<std::string()> list_acts(const state::Machine& machine, const json& asked) {
  return [acts = machine.acts(), is_bare = asked.value("bare", false)]() mutable {
    for (state::Act& act : acts) {
      if (is_bare) act.what = without_subscripts(act.what);
      if (act.kind == state::Act::Kind::signal) act.kind = state::Act::Kind::order;  // For tools of 0.10.0.
    }
    return codec::encode(acts);
  };
}

}  // namespace

std::function<std::string()> prepare_listing(state::Machine& machine, storage::RocksStore& store,
                                             const wire::AdminCall& call, const std::stop_token& stop) {
  if (call.verb == "sessions") return list_sessions(machine, json::parse(call.arguments));
  if (call.verb == "locks") return list_locks(machine, json::parse(call.arguments));
  if (call.verb == "acts") return list_acts(machine, json::parse(call.arguments));
  if (call.verb == "verify_digest") return digest(machine, store, call.arguments, stop);
  throw Error(Status::invalid, "this server does not know that verb");
}

}  // namespace larch::server
