#include "admin/status.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/last_resort.h"
#include "admin/promotion.h"
#include "admin/table.h"
#include "admin/times.h"
#include "consensus/members/standby.h"

namespace larch::admin {
namespace {

using consensus::Remedy;
using nlohmann::json;

constexpr uint64_t kSmallLag = 1000;
constexpr int64_t kDaysToRenew = 30;  // As in the alerts.

consensus::Member read_member(const json& member) {
  const bool is_suspended = member.value("suspended", false);
  return {.id = {member.at("id")},
          .voter = member.at("voter") && !is_suspended,
          .is_new = member.value("new", false),
          .role = consensus::role_named(member.value("role", "voter")),
          .site = member.value("site", consensus::Place{}.site),
          .is_suspended = is_suspended};
}

// Release 0.10.0 gives only its advice.
Remedy remedy_of_old_server(const std::string& advice) {
  for (const auto& [words, remedy] : {std::pair("Writes wait", Remedy::second_site),
                                      {"finish the move", Remedy::end_of_move},
                                      {"force-verified", Remedy::forcing},
                                      {"larch promote", Remedy::promotion}}) {
    if (advice.find(words) != std::string::npos) return remedy;
  }
  return Remedy::none;
}

ServerStatus read_status(const Answer& answer) {
  ServerStatus server{.id = answer.server.id, .address = answer.server.address};
  if (answer.status != Status::ok) {
    server.advice = answer.body;
    return server;
  }
  const json status = json::parse(answer.body);
  if (status.at("id") != server.id.value) {
    server.advice = fmt::format("server {} answers at this address", status.at("id").dump());
    return server;
  }
  server.reachable = true;
  server.role = status.at("role");
  server.verified = status.at("verified");
  server.term = Term{status.at("term")};
  server.follows = ServerId{status.value<uint64_t>("leader", 0)};
  server.lost_data = status.value("lost_data", false);
  server.last_term = Term{status.value<uint64_t>("last_term", 0)};
  server.first_index = Index{status.value<uint64_t>("first_index", 0)};
  server.last_index = Index{status.value<uint64_t>("last_index", 0)};
  for (const json& member : status.at("members")) {
    server.known_members.push_back({member.at("id")});
    if (member.at("voter")) server.known_voters.push_back({member.at("id")});
    server.membership.members.push_back(read_member(member));
  }
  server.promotion = Term{status.value<uint64_t>("promotion", 0)};
  server.finished_promotion = Term{status.value<uint64_t>("finished_promotion", 0)};
  const Term logged = server.last_term >= server.finished_promotion ? server.finished_promotion : Term{};
  server.membership.promotion = Term{status.value("logged_promotion", logged.value)};
  server.membership.format = status.value("members_format", kBaseFormat);
  server.membership.changes = {status.value<uint64_t>("members_changes", 0)};
  for (const json& epoch : status.value("epochs", json::array()))
    server.membership.epochs.all.push_back(
        {epoch.at("number"), epoch.at("cause"), {epoch.at("follows")}, {epoch.at("term")}});
  server.are_members_committed = status.value("members_committed", false);
  server.takes_testimony = status.contains("members_committed");
  server.knows_commit = status.value("knows_commit", true);
  server.is_removed = status.value("removed", false);
  server.missed_no_promotion = status.value("missed_no_promotion", false);
  server.start = status.value<uint64_t>("start", 0);
  for (const json& each : status.value("grantors", json::array())) {
    consensus::Grantors& grantors =
        server.grantors.emplace_back(consensus::Grantors{{each.at("tiebreaker")}});
    for (const json& site : each.at("sites")) {
      std::vector<ServerId>& stores = grantors.sites.emplace_back();
      for (const uint64_t id : site) stores.push_back({id});
    }
  }
  for (const json& member : status.value("unreached", json::array()))
    server.unreached.push_back({{member.at("id")}, member.at("address")});
  server.commit_index = Index{status.at("commit_index")};
  server.applied_index = Index{status.at("applied_index")};
  server.advice = status.at("advice");
  server.remedy = status.value("remedy", remedy_of_old_server(server.advice));
  if (server.advice.empty()) server.advice = answer.detour;
  status.at("counters").get_to(server.counters);
  if (const auto expiry = status.find("expiry"); expiry != status.end())
    server.expiry = {std::chrono::seconds(expiry->at("time").get<int64_t>()), expiry->at("certificate")};
  return server;
}

// Empty unless some server advises a command, and that would be accepted.
std::string way_out_of(const ClusterStatus& cluster) {
  const auto is_advised = [&](Remedy remedy) {
    return std::ranges::count(cluster.servers, remedy, &ServerStatus::remedy) > 0;
  };
  std::vector<wire::ServerAddress> all;
  std::vector<uint64_t> silent;
  for (const ServerStatus& server : cluster.servers) {
    all.push_back({server.id, server.address});
    if (!server.reachable) silent.push_back(server.id.value);
  }
  std::string command;
  if (is_advised(Remedy::forcing) && !plan_last_resort(cluster, all).forced.empty()) {
    command = "member force-verified";
  } else if ((is_advised(Remedy::promotion) || is_advised(Remedy::end_of_move)) && is_settled(cluster)) {
    try {
      const Promotion plan = plan_promotion(cluster, "", "", /*allows_last_resort=*/true);
      command = fmt::format("promote --site {}{}", plan.site, plan.needs_word() ? " --last-resort" : "");
    } catch (const std::runtime_error& refusal) {
      return fmt::format("No site can be promoted yet: {}.\n", refusal.what());
    }
  }
  if (command.empty()) return "";
  const std::string first =
      fmt::format("Start these servers if you can: {}. Otherwise", fmt::join(silent, ", "));
  return fmt::format("{} run this, which says what it may lose, and asks first:\n  larch {}\n",
                     silent.empty() ? "To go on," : first, command);
}

// A leader that can't be asked may still be serving.
std::string verdict_without_leader(const ClusterStatus& cluster) {
  const auto answered = static_cast<size_t>(std::ranges::count_if(cluster.servers, &ServerStatus::reachable));
  if (answered == 0) return "No server answered, so the cluster's state is unknown.\n";
  if (std::ranges::any_of(cluster.servers, &ServerStatus::is_waiting))
    return "No second place agrees that this site may serve, so requests wait.\n" + way_out_of(cluster);
  for (const ServerStatus& server : cluster.servers) {
    const ServerStatus* followed = cluster.find(server.follows);
    if (followed == nullptr || followed->reachable) continue;
    return fmt::format("Server {} follows server {}, which did not answer. It may still lead.\n",
                       server.id.value, followed->id.value);
  }
  if (2 * answered >= cluster.servers.size())
    return "There is no leader, so requests wait.\n" + way_out_of(cluster);
  return "Most servers did not answer, and the rest know of no leader. If those are down, requests wait.\n" +
         way_out_of(cluster);
}

// Empty unless the loss of one more place would stop the cluster.
std::string warning_of_grantors(const ClusterStatus& cluster) {
  const std::vector<consensus::Grantors>& all = cluster.find(cluster.leader)->grantors;
  if (all.size() != 1) return "";
  const auto is_sound = [&](ServerId id) { return cluster.find(id) != nullptr && cluster.find(id)->sound; };
  if (!is_sound(all.front().tiebreaker)) {
    return fmt::format(
        "The tiebreaker, server {}, is not sound, so the loss of either site stops the cluster. Bring it "
        "back, "
        "or use `larch member replace`.\n",
        all.front().tiebreaker.value);
  }
  if (all.front() != grantors_of(cluster.find(cluster.leader)->membership, all.front().tiebreaker))
    return "A site is not sound, and only the last resort can promote it until it is back.\n";
  if (all.front().reached_by_sites(1, is_sound) == 1) return "";
  return fmt::format(
      "A site is not sound, so the cluster stops if the tiebreaker, server {}, does. Bring that site back.\n",
      all.front().tiebreaker.value);
}

// Whether the leader would keep its site lease without any one server.
bool can_spare_a_grantor(const ClusterStatus& cluster) {
  const auto grants_without = [&](const consensus::Grantors& grantors, ServerId lost) {
    const auto is_left = [&](ServerId id) {
      return id != lost && cluster.find(id) != nullptr && cluster.find(id)->sound;
    };
    return is_left(grantors.tiebreaker) || grantors.reached_by_sites(1, is_left) == 1;
  };
  return std::ranges::all_of(
      cluster.find(cluster.leader)->grantors, [&](const consensus::Grantors& grantors) {
        return !grantors.tiebreaker || std::ranges::all_of(cluster.servers, [&](const ServerStatus& server) {
          return grants_without(grantors, server.id);
        });
      });
}

// The leader takes a moment to make them follow the members.
bool has_settled_grantors(const ServerStatus& leader) {
  if (leader.grantors.empty()) {
    return std::ranges::count(leader.membership.members, consensus::Role::tiebreaker,
                              &consensus::Member::role) == 0;
  }
  return leader.grantors == std::vector{grantors_of(leader.membership, leader.grantors.front().tiebreaker)};
}

void read_layout(const json& status, ClusterStatus& cluster) {
  cluster.preferred_site = status.value("preferred_site", "");
  cluster.outlook = status.value("outlook", cluster.outlook);
  for (const json& member : status.at("members")) {
    const auto server = std::ranges::find(cluster.servers, ServerId{member.at("id")}, &ServerStatus::id);
    if (server == cluster.servers.end()) continue;
    const consensus::Member known = read_member(member);
    server->place = {known.role, known.site};
    server->suspended = known.is_suspended;
  }
}

template <class T>
json or_null(const std::optional<T>& value) {
  return value ? json(*value) : json();
}

}  // namespace

std::string misplacement_of(const ServerStatus& server, const ServerStatus& caller) {
  const auto dialled = std::ranges::find(caller.unreached, server.id, &wire::ServerAddress::id);
  if (!server.reachable || dialled == caller.unreached.end() || dialled->address == server.address) return "";
  return fmt::format("Server {} looks for server {} at {}, and it is not there. Give it that address.",
                     caller.id.value, server.id.value, dialled->address);
}

ClusterStatus summarize(const std::vector<Answer>& answers, Leading leading) {
  ClusterStatus cluster;
  ServerStatus leader;
  json members;
  const Answer* best_informed = nullptr;
  std::tuple<Term, Term, bool, Index> best_log;
  bool best_is_tiebreakers = false;
  for (const Answer& answer : answers) {
    const ServerStatus& server = cluster.servers.emplace_back(read_status(answer));
    const bool leads = server.role == "leader" || (leading == Leading::is_elected && server.is_waiting());
    if (const std::tuple log(server.rank().promotion, server.last_term, leads, server.last_index);
        server.reachable && log >= best_log) {
      best_informed = &answer;
      best_log = log;
      cluster.epochs = server.membership.epochs;
      best_is_tiebreakers = server.membership.is_tiebreaker(server.id);
    }
    if (!leads ||
        consensus::Rank{server.promotion, server.term} < consensus::Rank{leader.promotion, leader.term})
      continue;
    leader = server;
    members = json::parse(answer.body).at("members");
  }
  cluster.leader = leader.id;
  if (best_informed != nullptr) read_layout(json::parse(best_informed->body), cluster);
  for (ServerStatus& server : cluster.servers) {
    for (const json& member : members) {
      if (member.at("id") != server.id.value) continue;
      server.voter = member.at("voter").get<bool>();
      // The leader's word may be about a process that has just been restarted.
      server.sound = member.value("sound", false) && server.verified && server.follows == leader.id;
    }
    if (!cluster.leader) {
      // Only a tiebreaker may know that it was removed, and the last resort can still promote it.
      if (const consensus::Member* own = server.membership.find(server.id);
          own != nullptr && !server.place && best_is_tiebreakers)
        server.place = {own->role, own->site};
      for (const ServerStatus& caller : cluster.servers) {
        if (std::string advice = misplacement_of(server, caller); !advice.empty()) server.advice = advice;
      }
      continue;
    }
    if (!server.voter.has_value()) {
      server.advice = server.is_removed ? "not a member. " + server.advice : "not a member";
      if (!server.is_removed && server.last_index && server.last_term < leader.promotion)
        server.advice += ". Add it again as it is, so that it lists any lost writes that it holds.";
    } else if (server.reachable) {
      if (!server.is_arbiter())
        server.lag = leader.commit_index - std::min(leader.commit_index, server.applied_index);
      if (!server.sound && server.advice.empty())
        server.advice = "The leader does not hear this server, or finds it far behind.";
    }
  }
  std::ranges::sort(cluster.servers, {}, &ServerStatus::id);
  return cluster;
}

const ServerStatus* ClusterStatus::find(ServerId id) const {
  const auto found = std::ranges::find(servers, id, &ServerStatus::id);
  return found == servers.end() ? nullptr : &*found;
}

Term ClusterStatus::latest_promotion() const {
  Term latest;
  for (const ServerStatus& server : servers) latest = std::max(latest, server.promotion);
  return latest;
}

size_t ClusterStatus::voters() const {
  return std::ranges::count_if(servers, [](const auto& server) { return server.voter.value_or(false); });
}

size_t ClusterStatus::sound_voters() const {
  return std::ranges::count_if(
      servers, [](const auto& server) { return server.voter.value_or(false) && server.sound; });
}

size_t ClusterStatus::verified_voters() const {
  return std::ranges::count_if(
      servers, [](const auto& server) { return server.voter.value_or(false) && server.verified; });
}

bool ClusterStatus::whole(bool with_replicas) const {
  if (!leader || !can_spare_a_grantor(*this) || (with_replicas && !has_settled_grantors(*find(leader))))
    return false;
  return std::ranges::all_of(servers, [&](const ServerStatus& server) {
    const bool counts = server.voter.value_or(false) || (with_replicas && server.place);
    return !counts || (server.sound && !server.suspended && server.lag < kSmallLag);
  });
}

std::string ClusterStatus::to_text() const {
  std::vector<Row> rows = {{"SERVER", "ADDRESS", "ROLE", "TERM", "APPLIED", "LAG", "NOTE"}};
  for (const ServerStatus& server : servers) {
    const auto known = [&](uint64_t number) { return server.reachable ? std::to_string(number) : "-"; };
    rows.push_back({std::to_string(server.id.value), server.address, server.role, known(server.term.value),
                    known(server.applied_index.value), server.lag ? std::to_string(*server.lag) : "-",
                    server.advice});
  }
  const bool has_layout = !outlook.empty() || std::ranges::any_of(servers, [](const ServerStatus& server) {
    return server.place &&
           (server.place->role != consensus::Role::voter || server.place->site != consensus::kMainSite);
  });
  if (has_layout) {
    rows.front().insert(rows.front().end() - 1, {"SITE", "MEMBER"});
    for (size_t row = 1; row < rows.size(); ++row) {
      const std::optional<consensus::Place>& place = servers[row - 1].place;
      rows[row].insert(rows[row].end() - 1,
                       {place ? place->site : "-", std::string(place ? name_of(place->role) : "-")});
    }
  }
  std::string text = format_table(rows);
  if (leader) {
    text += fmt::format("Server {} leads, and {} of {} voters are sound.\n", leader.value, sound_voters(),
                        voters());
  }
  for (const ServerStatus& server : servers) {
    if (server.suspended && !server.has_role(consensus::Role::replica))
      text += fmt::format("Server {} was silent for long, and has no vote until it has caught up.\n",
                          server.id.value);
  }
  if (const consensus::Epoch epoch = epochs.current(); epoch.number > 0) {
    text += fmt::format("Epoch {} began with a {}, after entry {}.\n", epoch.number, name_of(epoch.cause),
                        epoch.follows.value);
  }
  if (!outlook.empty()) text += fmt::format("The preferred site is {}.\n", preferred_site);
  return text + (leader ? outlook_as_text() : verdict_without_leader(*this));
}

std::optional<std::chrono::seconds> ClusterStatus::backed_up() const {
  uint64_t latest = 0;
  for (const ServerStatus& server : servers) {
    if (const auto found = server.counters.find("backup_timestamp_seconds"); found != server.counters.end())
      latest = std::max(latest, found->second);
  }
  return latest == 0 ? std::nullopt : std::optional(std::chrono::seconds(latest));
}

usage::Expiry ClusterStatus::nearest_expiry() const {
  usage::Expiry nearest;
  for (const ServerStatus& server : servers) nearest = std::min(nearest, server.expiry);
  return nearest;
}

std::string ClusterStatus::upkeep_as_text(std::chrono::microseconds now) const {
  if (!leader) return "";
  const auto began = backed_up();
  std::string text = !began ? "No backup has finished.\n"
                            : fmt::format("The last backup began {} ago.\n",
                                          format_age(std::max<int64_t>((now - *began) / 1ms, 0)));
  const auto [ends, certificate] = nearest_expiry();
  if (certificate.empty()) return text;
  const int64_t days = (ends - std::chrono::floor<std::chrono::seconds>(now)) / 24h;
  const std::string when = ends <= now ? "has expired" : fmt::format("has {} whole days left", days);
  return text + fmt::format("The first certificate to expire is {}, which {}.{}\n", certificate, when,
                            days < kDaysToRenew ? " Run `larch init --renew`." : "");
}

std::string ClusterStatus::outlook_as_text() const {
  if (outlook.empty()) return "";
  if (!leader || sound_voters() < voters())
    return "Not every voter is sound, so the loss of a site may stop the cluster.\n";
  std::string text = warning_of_grantors(*this);
  if (!text.empty()) return text;
  for (const std::string& line : outlook) text += line + '\n';
  return text;
}

std::string ClusterStatus::to_json() const {
  json status = {{"leader", leader ? json(leader.value) : json()},
                 {"preferred_site", preferred_site},
                 {"outlook", outlook},
                 {"last_backup", backed_up() ? json(format_time(*backed_up())) : json()},
                 {"nearest_expiry", json()},
                 {"servers", json::array()}};
  if (const auto [ends, certificate] = nearest_expiry(); !certificate.empty())
    status["nearest_expiry"] = {{"certificate", certificate}, {"time", format_time(ends)}};
  for (const ServerStatus& server : servers) {
    status["servers"].push_back({{"id", server.id.value},
                                 {"address", server.address},
                                 {"role", server.role},
                                 {"reachable", server.reachable},
                                 {"verified", server.verified},
                                 {"sound", server.sound},
                                 {"voter", or_null(server.voter)},
                                 {"suspended", server.suspended},
                                 {"site", server.place ? json(server.place->site) : json()},
                                 {"member", server.place ? json(name_of(server.place->role)) : json()},
                                 {"term", server.term.value},
                                 {"last_term", server.last_term.value},
                                 {"last_index", server.last_index.value},
                                 {"commit_index", server.commit_index.value},
                                 {"applied_index", server.applied_index.value},
                                 {"lag", or_null(server.lag)},
                                 {"advice", server.advice},
                                 {"counters", server.counters}});
  }
  return status.dump(2, ' ', false, json::error_handler_t::replace) + '\n';
}

}  // namespace larch::admin
