#include "admin/promotion.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/last_resort.h"
#include "base/release.h"
#include "consensus/members/quorums.h"
#include "consensus/members/standby.h"

namespace larch::admin {
namespace {

constexpr uint64_t kServersInATerm = 1 << 16;

std::vector<uint64_t> numbers_of(const std::vector<ServerId>& ids) {
  std::vector<uint64_t> numbers(ids.size());
  std::ranges::transform(ids, numbers.begin(), &ServerId::value);
  return numbers;
}

std::pair<Term, Index> log_of(const ServerStatus& server) { return {server.last_term, server.last_index}; }

bool could_inherit(const ServerStatus& server) {
  return server.reachable && server.place && !server.is_arbiter();
}

// Of those that answer.
std::map<std::string, const ServerStatus*> newest_store_by_site(const ClusterStatus& cluster) {
  std::map<std::string, const ServerStatus*> newest;
  for (const ServerStatus& server : cluster.servers) {
    if (!could_inherit(server)) continue;
    const ServerStatus*& best = newest[server.place->site];
    if (best == nullptr || log_of(server) > log_of(*best)) best = &server;
  }
  return newest;
}

// Each by its own log, so that an old main site is none until it has joined the promoted one.
std::string the_standby(const ClusterStatus& cluster) {
  std::vector<std::string> sites;
  const auto newest = newest_store_by_site(cluster);
  for (const auto& [site, best] : newest) {
    if (is_standby(best->membership, site)) sites.push_back(site);
  }
  if (std::ranges::count(sites, cluster.preferred_site) > 0) return cluster.preferred_site;  // In a move.
  if (sites.size() == 1) return sites.front();
  if (sites.empty())
    throw std::runtime_error("no standby answers. To promote any other site, name it with --site");
  throw std::runtime_error(fmt::format(
      "there are several standbys, so name one with --site. None has a newer log than site {}",
      std::ranges::max(sites, {}, [&](const std::string& site) { return log_of(*newest.at(site)); })));
}

// An unfinished promotion may fence the old site long afterwards. Empty unless all are fenced.
std::string site_that_alone_loses_nothing(const ClusterStatus& cluster) {
  if (!std::ranges::all_of(cluster.servers, &ServerStatus::is_fenced)) return "";
  const auto newest = newest_store_by_site(cluster);
  for (const auto& one : newest) {
    const auto is_as_new = [&](const auto& other) { return log_of(*other.second) >= log_of(*one.second); };
    if (std::ranges::count_if(newest, is_as_new) == 1) return one.first;
  }
  return "";
}

bool could_elect(const ClusterStatus& cluster) {
  return std::ranges::any_of(cluster.servers, [&](const ServerStatus& by) {
    return !by.is_fenced() && by.membership.is_voter(by.id) &&
           by.advice.find("finish the move") == std::string::npos &&
           are_enough(consensus::Enough::to_agree, by.membership, [&](const consensus::Member& member) {
             const ServerStatus* voter = cluster.find(member.id);
             return voter != nullptr && voter->reachable && !voter->lost_data &&
                    voter->promotion == cluster.latest_promotion();
           });
  });
}

bool has_begun(const ServerStatus& best, const ClusterStatus& cluster) {
  return best.is_fenced() || best.promotion < cluster.latest_promotion();
}

std::string account_of(const Promotion& plan, const ClusterStatus& cluster) {
  const ServerStatus& best = *cluster.find(plan.best);
  std::string text = fmt::format(
      "Site {} would serve, with the voters {}, from the log of server {}. Every session would end.\n"
      "Any write acknowledged after entry {} is LOST. The old servers list those when they return.\n",
      plan.site, fmt::join(numbers_of(plan.heirs), ", "), best.id.value, best.last_index.value);
  if (has_begun(best, cluster)) {
    text +=
        "An earlier promotion has begun. If it made another site serve, all writes since are LOST too.\n"
        "Some that it lost may be back, so pass over its lists as far as this log goes.\n";
  }
  if (!plan.fenced.empty())
    text += fmt::format("These servers would be fenced: {}.\n", fmt::join(numbers_of(plan.fenced), ", "));
  if (!plan.off.empty()) {
    text += fmt::format("These servers don't answer, and MUST BE OFF, not just cut off or paused: {}.\n",
                        fmt::join(numbers_of(plan.off), ", "));
  }
  return text;
}

// For when no log that has the missed promotion is left.
std::string way_to_forget_promotion(const ServerStatus& best, const ClusterStatus& cluster) {
  std::vector<std::string> steps;
  for (const ServerStatus& server : cluster.servers) {
    if (server.finished_promotion <= best.last_term) continue;
    const bool knows_by_list = server.last_term < server.finished_promotion;
    steps.push_back(knows_by_list ? fmt::format("move server {}'s list of lost writes away", server.id.value)
                                  : fmt::format("start server {} on an empty folder", server.id.value));
  }
  return fmt::format(
      ". If that site is gone for good, you may instead {}, and run this again. Listed writes may then be "
      "back, so look before you enter any",
      fmt::join(steps, ", "));
}

// Its log may have writes that were listed as lost, and that somebody has entered again.
void check_missed_no_promotion(const ServerStatus& best, const ClusterStatus& cluster) {
  const ServerStatus& witness =
      *std::ranges::max_element(cluster.servers, {}, [](const ServerStatus& server) {
        return std::tuple(server.finished_promotion, !server.is_arbiter(), log_of(server));
      });
  if (witness.finished_promotion <= best.last_term) return;
  const bool has_it = could_inherit(witness) && witness.last_term >= witness.finished_promotion;
  throw std::runtime_error(fmt::format(
      "site {} missed a promotion that server {} knows of, so it could bring back writes that were listed as "
      "lost. Promote {}, or else restore a backup{}",
      best.place->site, witness.id.value,
      has_it ? "site " + witness.place->site : "the site that served last",
      has_it ? "" : way_to_forget_promotion(best, cluster)));
}

bool was_begun_for(const Promotion& plan, Term promotion) {
  return std::ranges::any_of(
      plan.heirs, [&](ServerId heir) { return (promotion.value - heir.value) % kServersInATerm == 0; });
}

bool can_vouch(const ServerStatus* server) {
  return server != nullptr && server->reachable && !server->lost_data;
}

// Every site with a store that is silent or has lost data, unless its promotion would have fenced a server
// that can vouch. Servers that the best log lacks may be anywhere, and go by their ids if need be.
std::set<std::string> names_in_doubt(const Promotion& plan, const ClusterStatus& cluster,
                                     bool is_any_fenced) {
  const consensus::Membership known = cluster.find(plan.best)->membership.reinstated();
  const bool has_kept_its_members = are_enough(consensus::Enough::to_commit, known, [&](const auto& member) {
    return can_vouch(cluster.find(member.id));
  });
  std::set<std::string> names;
  std::vector<std::string> strays;
  for (const ServerStatus& server : cluster.servers) {
    const consensus::Member* member = known.find(server.id);
    if (can_vouch(&server) || (member != nullptr && !member->has_store())) continue;
    const bool has_moved =
        server.place && (member != nullptr ? server.place->site != member->site
                                           : std::ranges::count(known.members, server.place->site,
                                                                &consensus::Member::site) == 0);
    if (has_moved) {
      names.insert(server.place->site);
    } else if (member == nullptr) {
      strays.push_back(std::to_string(server.id.value));
    } else if (member->site == plan.site) {
      strays.push_back(plan.site);
    } else if (is_any_fenced || is_standby(known, member->site) ||
               !(has_kept_its_members || is_main_site(known, member->site))) {
      names.insert(member->site);
    }
  }
  if (strays.size() >= 2) names.insert(strays.begin(), strays.end());  // A promotion needs two.
  return names;
}

// If another site was promoted, any silent server may have its writes, and be the only one that knows.
void check_passes_no_silent_site(const Promotion& plan, const ClusterStatus& cluster,
                                 const std::vector<std::string>& not_promoted) {
  const ServerStatus& best = *cluster.find(plan.best);
  const bool has_rival = has_begun(best, cluster) && !was_begun_for(plan, cluster.latest_promotion());
  if (plan.off.empty() || (best.missed_no_promotion && !has_rival)) return;
  const std::set<std::string> names = names_in_doubt(plan, cluster, has_rival);
  if (std::ranges::includes(std::set(not_promoted.begin(), not_promoted.end()), names)) return;
  throw std::runtime_error(fmt::format(
      "these sites or servers may have been promoted: {}. Then all writes since would be lost, and some that "
      "were listed as lost be back. Start the silent servers. Or if you know that none of those has taken "
      "over, by a promotion or a move, since site {} last followed a leader, add --not-promoted {}",
      fmt::join(names, ", "), plan.site, fmt::join(names, " --not-promoted ")));
}

// A write that needed both sites may have reached only one voter of this one.
void check_passes_no_voter(const Promotion& plan, const ClusterStatus& cluster) {
  const consensus::Membership membership = cluster.find(plan.best)->membership.reinstated();
  const auto is_gone = [&](const consensus::Member& member) {
    const ServerStatus* server = cluster.find(member.id);
    return server == nullptr || !server->reachable || server->lost_data;
  };
  if (!membership.spans_sites() || !are_enough(consensus::Enough::to_commit, membership, is_gone)) return;
  for (const ServerId id : plan.off) {
    if (!membership.is_voter(id) || membership.find(id)->site != plan.site) continue;
    throw std::runtime_error(fmt::format(
        "server {} may be the only one of site {} that has the last writes. Start it, on an empty "
        "folder if its disk is lost",
        id.value, plan.site));
  }
}

// The old site would restart without asking them.
void check_are_members(const std::vector<ServerId>& heirs, const ClusterStatus& cluster) {
  for (const ServerId id : heirs) {
    if (!cluster.find(id)->is_removed) continue;
    throw std::runtime_error(fmt::format(
        "server {} was removed from the cluster. Stop it, or if no member's data is left, run `larch backup "
        "--allow-stale` and restore that",
        id.value));
  }
}

// While there is a leader, no write need be lost.
void check_can_move_to(const std::string& site, const ClusterStatus& cluster) {
  std::vector<ServerId> unsound;
  for (const ServerStatus& server : cluster.servers) {
    if (server.place && server.place->site == site && !server.sound) unsound.push_back(server.id);
  }
  if (unsound.empty()) return;
  throw std::runtime_error(fmt::format(
      "server {} still leads, so site {} can take over without loss once these have caught up, or are back "
      "or removed: {}. `larch status --wait 600 --all` waits for that. To lose what the site lacks instead, "
      "first stop the servers at the leader's site",
      cluster.leader.value, site, fmt::join(numbers_of(unsound), ", ")));
}

}  // namespace

Term Promotion::term_at(const ClusterStatus& surveyed, std::chrono::system_clock::time_point now) const {
  const Term least = term_beyond_reach(surveyed, now);
  return least + (best.value - least.value) % kServersInATerm;
}

// The heirs come first, since they may refuse.
std::vector<Promotion::Order> Promotion::orders(const ClusterStatus& surveyed, Term term) const {
  using nlohmann::json;
  std::vector<Order> all;
  all.reserve(2 * heirs.size() + fenced.size());
  const auto fence = [&](ServerId id) {
    const ServerStatus& server = *surveyed.find(id);
    const json word = {{"term", term.value},
                       {"off", numbers_of(off)},
                       {"start", server.start},
                       {"since_us", server.clock / 1us}};
    all.push_back({id, "fence", word.dump()});
  };
  std::ranges::for_each(heirs, fence);
  std::ranges::for_each(fenced, fence);
  for (const ServerId id : heirs) {
    const json word = {
        {"term", term.value}, {"present", numbers_of(heirs)}, {"start", surveyed.find(id)->start}};
    all.push_back({id, "promote", word.dump()});
  }
  return all;
}

void Promotion::check_passes_no_log(const ClusterStatus& cluster) const {
  const auto is_heir = [&](const ServerStatus& server) { return std::ranges::count(heirs, server.id) > 0; };
  const ServerStatus& newest =
      *std::ranges::max_element(cluster.servers, {}, [&](const ServerStatus& server) {
        return std::tuple(log_of(server), is_heir(server), could_inherit(server));
      });
  if (is_heir(newest)) return;
  const bool is_elsewhere = could_inherit(newest) && newest.place->site != site;
  const auto is_beside_it = [&](const ServerStatus& server) {
    return server.place && !server.is_arbiter() && server.place->site == newest.place->site;
  };
  std::string way = "`larch member force-verified`";
  if (is_elsewhere && std::ranges::count_if(cluster.servers, is_beside_it) >= 2) {
    way = fmt::format("`larch promote --site {}`", newest.place->site);
  } else if (newest.has_role(consensus::Role::replica)) {
    way = "`larch backup --allow-stale` and restore that";
  }
  throw std::runtime_error(
      fmt::format("server {} has a newer log than site {}, through entry {}. To keep those writes, start the "
                  "servers that don't answer, on empty folders if their disks are lost, and if no leader "
                  "follows, run {}. To lose them instead, first stop every server that has them",
                  newest.id.value, site, newest.last_index.value, way));
}

Promotion plan_promotion(const ClusterStatus& cluster, std::string site, const std::string& home,
                         const std::vector<std::string>& not_promoted) {
  const ServerStatus* leader = cluster.find(cluster.leader);
  const bool is_led = leader != nullptr && leader->place && leader->promotion == cluster.latest_promotion();
  if (is_led && (site.empty() ? leader->place->site != home : leader->place->site == site)) {
    if (leader->advice.starts_with("Writes wait"))
      throw std::runtime_error(fmt::format("site {} leads already. {}", leader->place->site, leader->advice));
    return {.site = leader->place->site};
  }
  if (site.empty() && !is_led && could_elect(cluster)) {
    throw std::runtime_error(
        "enough voters answer to elect a leader, so see `larch status`. To promote a site all the same, name "
        "it "
        "with --site");
  }
  if (site.empty()) site = site_that_alone_loses_nothing(cluster);
  if (site.empty()) site = the_standby(cluster);
  const ServerStatus* best = newest_store_by_site(cluster)[site];
  if (best == nullptr || !best->last_index)
    throw std::runtime_error(fmt::format("no server with any data answers at site {}", site));

  Promotion plan{.way = Promotion::Way::forced, .site = site, .best = best->id};
  for (const ServerStatus& server : cluster.servers) {
    const bool inherits =
        could_inherit(server) && server.place->site == site && best->membership.find(server.id) != nullptr;
    (inherits ? plan.heirs : server.reachable ? plan.fenced : plan.off).push_back(server.id);
  }
  if (const std::string flaw = flaw_in_promotion(best->membership, site, plan.heirs, plan.off); !flaw.empty())
    throw std::runtime_error(flaw);
  if (is_led) {
    check_can_move_to(site, cluster);
    return {
        .way = Promotion::Way::move,
        .site = site,
        .account = fmt::format(
            "Site {} follows the leader, so it would take over, and no write or session be lost.\n", site)};
  }
  check_are_members(plan.heirs, cluster);
  check_missed_no_promotion(*best, cluster);
  plan.check_passes_no_log(cluster);
  check_passes_no_voter(plan, cluster);
  check_passes_no_silent_site(plan, cluster, not_promoted);
  plan.account = account_of(plan, cluster);
  return plan;
}

// Any server may be an heir, or be about to get its fence. So none goes on until all have withdrawn.
std::vector<Promotion::Order> Resuming::orders(const ClusterStatus& surveyed, Term term) const {
  std::vector<Promotion::Order> all;
  const auto add = [&](const ServerStatus& server, bool withdraws) {
    const nlohmann::json word = {{"term", term.value},
                                 {"promotion", server.promotion.value},
                                 {"start", server.start},
                                 {"was_unfinished", server.has_unfinished_promotion},
                                 {"withdraw", withdraws}};
    all.push_back({server.id, "resume", word.dump()});
  };
  for (const ServerStatus& server : surveyed.servers) {
    // An earlier release would take this for the word itself.
    if (server.newest_format > kBaseFormat) add(server, true);
  }
  for (const ServerId id : servers) add(*surveyed.find(id), false);
  return all;
}

Resuming plan_resuming(const ClusterStatus& cluster) {
  const auto has_data = [](const ServerStatus& server) { return server.last_index > Index{1}; };
  Resuming plan{.is_founding = true};
  bool has_voter = false;
  for (const ServerStatus& server : cluster.servers) {
    // Then it must stay fenced, or go on waiting.
    const auto knows_better = [&](const ServerStatus& other) {
      return (other.has_unfinished_promotion ? other.finished_promotion : other.promotion) > server.last_term;
    };
    if (!(server.awaits_standby || server.has_unfinished_promotion) ||
        std::ranges::any_of(cluster.servers, knows_better))
      continue;
    const bool votes = server.awaits_standby || server.membership.is_voter(server.id);
    plan.servers.push_back(server.id);
    has_voter = has_voter || votes;
    if (votes && has_data(server)) plan.is_founding = false;
  }
  if (cluster.leader || !has_voter)
    throw std::runtime_error(
        "nothing was changed: no server waits for a standby's answer; see `larch status`");
  if (const auto holder = std::ranges::find_if(cluster.servers, has_data);
      plan.is_founding && holder != cluster.servers.end())
    throw std::runtime_error(
        fmt::format("nothing was changed: the voters are empty, and server {} has data. Let them reach it",
                    holder->id.value));
  return plan;
}

}  // namespace larch::admin
