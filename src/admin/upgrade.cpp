#include "admin/upgrade.h"

#include <fmt/format.h>

#include <cstring>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "admin/listings.h"
#include "admin/table.h"
#include "base/release.h"

namespace larch::admin {
namespace {

using nlohmann::json;

constexpr size_t kMostNamesInRow = 8;
constexpr Duration kSurveyTimeout = 2s;

bool is_older(const std::string& release, const std::string& other) {
  return ::strverscmp(release.c_str(), other.c_str()) < 0;
}

std::string listed(const std::vector<const Releases::Process*>& processes) {
  std::set<std::string> names;
  for (const Releases::Process* process : processes)
    names.insert(process->kind == "server" ? std::to_string(process->id) : process->machine);
  const size_t shown = std::min(names.size(), kMostNamesInRow);
  const std::string text =
      fmt::to_string(fmt::join(names.begin(), std::next(names.begin(), static_cast<ptrdiff_t>(shown)), ", "));
  return shown == names.size() ? text : fmt::format("{} and {} more", text, names.size() - shown);
}

}  // namespace

Releases survey_releases(Client& client) {
  const ServerId leader = client.find_leader();
  const json leaders = json::parse(client.call(leader, "release"));
  Releases releases{.format = leaders.at("format"),
                    .newest_format = kNewestFormat,
                    .newest_release = std::string(this_release())};
  const std::vector<wire::ServerAddress> members = client.servers();
  std::vector<Pending> calls;
  calls.reserve(members.size());
  for (const wire::ServerAddress& member : members)
    calls.push_back(client.start(member.id, "release", "{}", kSurveyTimeout));

  std::set<Releases::Process> found;  // An agent is known to several servers.
  for (const Pending& call : calls) {
    const Answer answer = call();
    const json server = answer.status == Status::ok ? json::parse(answer.body) : json::object();
    found.insert({"server", server.value("release", ""), answer.server.address, answer.server.id.value});
    releases.newest_format = std::max(releases.newest_format, server.value("newest_format", 0U));
    if (server.value("folder_format", 0U) > releases.format) releases.closed.insert(answer.server.id.value);
    if (answer.server.id != leader)
      releases.old_copiers.merge(server.value("old_copiers", std::set<std::string>()));
    for (const json& guest : server.value("guests", json::array()))
      found.insert({guest.at("kind"), guest.at("release"), guest.at("machine"), guest.at("process")});
  }
  const auto self = wire::Introduction::of_this_process();
  found.erase({"tool", self.release, self.machine, self.process});
  std::erase_if(found, [&](const Releases::Process& each) {  // An archive has idle connections too.
    return each.kind == "tool" && found.contains({"archive", each.release, each.machine, each.id});
  });
  for (const json& session : json::parse(fetch_sessions(client))) {
    found.insert({"program", session.at("release"), session.at("machine"), session.at("process"),
                  session.at("program")});
  }
  releases.processes.assign(found.begin(), found.end());
  for (const Releases::Process& process : found)
    releases.newest_release = std::max(releases.newest_release, process.release, is_older);
  if (releases.format < releases.newest_format) {
    leaders.at("obstacles").get_to(releases.obstacles);
  } else {
    releases.old_copiers.clear();
  }
  for (const std::string& known : releases.obstacles) releases.old_copiers.erase(known);
  std::ranges::copy(releases.old_copiers, std::back_inserter(releases.obstacles));
  return releases;
}

std::string Releases::to_text() const {
  std::vector<Row> rows = {{"WHAT", "RELEASE", "COUNT", "WHERE"}};
  for (const std::string kind : {"server", "agent", "archive", "tool", "program"}) {
    std::map<std::string, std::vector<const Process*>> by_release;
    for (const Process& process : processes) {
      if (process.kind == kind) by_release[process.release].push_back(&process);
    }
    for (const auto& [release, some] : by_release) {
      const char* mark = release == newest_release ? "" : " (old)";
      rows.push_back({kind + 's', release.empty() ? "unknown" : release + mark, std::to_string(some.size()),
                      listed(some)});
    }
  }
  const std::string text = fmt::format("{}The cluster is in format {}", format_table(rows), format);
  if (format >= newest_format) return text + ", so there is nothing to confirm.\n";
  const std::string way_back =
      closed.empty() ? "and anything can still go back"
                     : fmt::format("but a confirmation was begun, so these servers can't go back: {}",
                                   fmt::join(closed, ", "));
  const std::string way_on =
      obstacles.empty()
          ? fmt::format("`larch upgrade --confirm` moves it to format {} for good", newest_format)
          : fmt::format("Format {} must wait, since {}", newest_format, fmt::join(obstacles, ", and "));
  return fmt::format("{}, {}.\n{}.\n", text, way_back, way_on);
}

std::string Releases::to_json() const {
  json all = {{"format", format},       {"newest_format", newest_format}, {"newest_release", newest_release},
              {"obstacles", obstacles}, {"cannot_go_back", closed},       {"processes", json::array()}};
  for (const Process& process : processes) {
    all["processes"].push_back({{"kind", process.kind},
                                {"release", process.release},
                                {"old", process.release != newest_release},
                                {"machine", process.machine},
                                {"id", process.id},
                                {"program", process.program}});
  }
  return all.dump(2, ' ', false, json::error_handler_t::replace) + '\n';
}

void raise_format(Client& client, uint32_t to) {
  client.call_leader("format_raise", json{{"to", to}}.dump());
}

}  // namespace larch::admin
