#include "admin/promotion.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "admin/last_resort.h"
#include "base/planted.h"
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

bool could_inherit(const ServerStatus& server) {
  return server.reachable && server.place && !server.is_arbiter();
}

// Of those that answer.
std::map<std::string, const ServerStatus*> newest_store_by_site(const ClusterStatus& cluster) {
  std::map<std::string, const ServerStatus*> newest;
  for (const ServerStatus& server : cluster.servers) {
    if (!could_inherit(server)) continue;
    const ServerStatus*& best = newest[server.place->site];
    if (best == nullptr || server.rank() > best->rank()) best = &server;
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
      std::ranges::max(sites, {}, [&](const std::string& site) { return newest.at(site)->rank(); })));
}

// An unfinished promotion may fence the old site long afterwards. Empty unless all are fenced.
std::string site_that_alone_loses_nothing(const ClusterStatus& cluster) {
  if (!std::ranges::all_of(cluster.servers, &ServerStatus::is_fenced)) return "";
  const auto newest = newest_store_by_site(cluster);
  for (const auto& one : newest) {
    const auto is_as_new = [&](const auto& other) { return other.second->rank() >= one.second->rank(); };
    if (std::ranges::count_if(newest, is_as_new) == 1) return one.first;
  }
  return "";
}

bool could_elect(const ClusterStatus& cluster) {
  return std::ranges::any_of(cluster.servers, [&](const ServerStatus& by) {
    return !by.is_fenced() && by.membership.is_voter(by.id) && by.remedy != consensus::Remedy::end_of_move &&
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

std::vector<ServerId> heirs_with_own_disks(const Promotion& plan, const ClusterStatus& cluster) {
  std::vector<ServerId> heirs = plan.heirs;
  std::erase_if(heirs, [&](ServerId id) { return cluster.find(id)->lost_data; });
  return heirs;
}

bool holds_every_write(const Promotion& plan, const ClusterStatus& cluster,
                       const consensus::Testimony& testimony) {
  const ServerStatus& best = *cluster.find(plan.best);
  return hold_every_write(best.membership, best.are_members_committed, heirs_with_own_disks(plan, cluster),
                          testimony);
}

std::string loss_in(const Promotion& plan, const ClusterStatus& cluster) {
  const ServerStatus& best = *cluster.find(plan.best);
  if (plan.testimony != consensus::Testimony{})
    return "Every write needed one of them, so none is lost, unless a disk was put back to an older copy.\n";
  Index kept = holds_every_write(plan, cluster, {}) || !best.knows_commit ? best.last_index : Index{};
  for (const ServerId heir : plan.heirs) kept = std::max(kept, cluster.find(heir)->commit_index);
  return fmt::format(
      "Any write acknowledged after entry {} is LOST. The servers list those, the old ones when they "
      "return.\n",
      kept.value);
}

std::string account_of(const Promotion& plan, const ClusterStatus& cluster) {
  const ServerStatus& best = *cluster.find(plan.best);
  std::string text = fmt::format(
      "Site {} would serve, with the voters {}, from the log of server {}. Every session would end.\n{}",
      plan.site, fmt::join(numbers_of(plan.heirs), ", "), best.id.value, loss_in(plan, cluster));
  if (has_begun(best, cluster)) {
    text +=
        "An earlier promotion has begun. If it made another site serve, all writes since are LOST too.\n"
        "Some that it lost may be back, so pass over its lists as far as this log goes.\n";
  }
  if (!plan.fenced.empty())
    text += fmt::format("These servers would be fenced: {}.\n", fmt::join(numbers_of(plan.fenced), ", "));
  for (const ServerStatus& server : cluster.servers) {
    if (!server.follows || server.place == std::nullopt || !server.is_arbiter()) continue;
    text +=
        fmt::format("Server {} still follows server {}, so the old site is running. It would be stopped.\n",
                    server.id.value, server.follows.value);
  }
  return text;
}

std::string demand_of_last_resort(const std::vector<ServerId>& silent) {
  if (silent.empty()) return "No second place agrees.\n";
  return fmt::format(
      "No second place agrees. So these servers MUST BE OFF, not just cut off or paused, and must not start "
      "again until they can reach this site: {}.\n",
      fmt::join(numbers_of(silent), ", "));
}

// A tiebreaker has no writes to list, so the last resort may overrule it.
Term finished_promotion_of(const ServerStatus& server) {
  return server.has_role(consensus::Role::tiebreaker) ? Term{} : server.finished_promotion;
}

// For when no log that has the missed promotion is left.
std::string way_to_forget_promotion(const ServerStatus& best, const ClusterStatus& cluster) {
  std::vector<std::string> steps;
  for (const ServerStatus& server : cluster.servers) {
    if (finished_promotion_of(server) <= best.rank().promotion) continue;
    const bool knows_by_list = server.rank().promotion < server.finished_promotion;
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
        return std::tuple(finished_promotion_of(server), !server.is_arbiter(), server.rank());
      });
  if (finished_promotion_of(witness) <= best.rank().promotion) return;
  const bool has_it = could_inherit(witness) && witness.rank().promotion >= witness.finished_promotion;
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

// One that knows that a site has been elected, in a promotion that the heirs lack.
ServerId witness_of_rival(const Promotion& plan, const ClusterStatus& cluster) {
  for (const ServerStatus& server : cluster.servers) {
    const bool has_elected = server.term >= server.promotion && !was_begun_for(plan, server.promotion);
    if (std::max(has_elected ? server.promotion : Term{}, server.finished_promotion) >
        cluster.find(plan.best)->rank().promotion)
      return server.id;
  }
  return {};
}

// Why the tiebreaker and the heirs can't stop every other site by themselves. Empty if they can.
std::string doubt_of_tiebreaker(const Promotion& plan, const ClusterStatus& cluster) {
  const ServerStatus& best = *cluster.find(plan.best);
  if (best.grantors.empty()) return "there is no tiebreaker";
  const ServerStatus* tiebreaker = cluster.find(best.grantors.back().tiebreaker);
  const std::string name = fmt::format("the tiebreaker, server {},", best.grantors.back().tiebreaker.value);
  if (tiebreaker == nullptr || !tiebreaker->reachable) return name + " does not answer";
  if (!tiebreaker->missed_no_promotion && !planted(Bug::promote_by_a_forgetful_tiebreaker))
    return name +
           " has rebooted, lost its disk or been told of a last resort since it last heard a leader, and may "
           "have forgotten things";
  if (tiebreaker->is_removed) return name + " was removed from the cluster";
  const auto answers = [&](const consensus::Member& member) {
    return cluster.find(member.id) != nullptr && cluster.find(member.id)->reachable;
  };
  // Then all are fenced, even if some have lost their disks.
  if (std::ranges::all_of(tiebreaker->membership.members, answers) &&
      std::ranges::all_of(best.membership.members, answers))
    return "";
  if (const ServerId witness = witness_of_rival(plan, cluster)) {
    return fmt::format("server {} knows that another site was promoted, and all its writes would be lost",
                       witness.value);
  }
  const auto are_blocked = [&](const consensus::Grantors& grantors) {
    return grantors.tiebreaker == tiebreaker->id && are_most_of_a_site(grantors, plan.heirs);
  };
  const bool knows_better = tiebreaker->rank() > best.rank() && !planted(Bug::promote_the_removed);
  if (tiebreaker->grantors.empty() || !std::ranges::all_of(best.grantors, are_blocked) ||
      (knows_better && !std::ranges::all_of(tiebreaker->grantors, are_blocked))) {
    return name +
           " says that a leader could serve without it and these servers. They were removed, were silent for "
           "long, or had "
           "yet to catch up";
  }
  // Half of the site is enough to store a change of grantors.
  const auto would_have_heard = [&](const consensus::Grantors& grantors) {
    return are_most_of_a_site(grantors, heirs_with_own_disks(plan, cluster));
  };
  if (!std::ranges::all_of(best.grantors, would_have_heard) && !planted(Bug::count_emptied_heirs))
    return name + " may have been replaced unawares, since half of this site's disks are lost or silent";
  return "";
}

bool third_place_knows_no_change(const Promotion& plan, const ClusterStatus& cluster) {
  const ServerStatus& best = *cluster.find(plan.best);
  if (best.grantors.size() != 1 || !doubt_of_tiebreaker(plan, cluster).empty()) return false;
  return cluster.find(best.grantors.front().tiebreaker)->membership.changes.value <=
             best.membership.changes.value &&
         are_most_of_a_site(best.grantors.front(), heirs_with_own_disks(plan, cluster));
}

// It holds only if it is the same once all are fenced.
consensus::Testimony testimony_for(const Promotion& plan, const ClusterStatus& cluster) {
  const auto would_heed_it = [&](ServerId heir) { return cluster.find(heir)->takes_testimony; };
  if (plan.is_last_resort || !std::ranges::all_of(plan.heirs, would_heed_it) ||
      witness_of_rival(plan, cluster) || known_beyond(*cluster.find(plan.best), cluster))
    return {};
  consensus::Testimony testimony{third_place_knows_no_change(plan, cluster)};
  for (const ServerId id : plan.fenced) {
    const ServerStatus* server = cluster.find(id);
    if (server != nullptr && server->reachable && !server->lost_data &&
        !server->has_role(consensus::Role::tiebreaker) && server->rank() <= cluster.find(plan.best)->rank())
      testimony.not_ahead.push_back(id);
  }
  const bool helps = holds_every_write(plan, cluster, testimony) && !holds_every_write(plan, cluster, {});
  return helps ? testimony : consensus::Testimony{};
}

// Empty if two of three places agree: the heirs and the tiebreaker, or else the heirs and the other sites.
std::string lack_of_agreement(const Promotion& plan, const ClusterStatus& cluster) {
  const consensus::Membership& known = cluster.find(plan.best)->membership;
  std::vector<ServerId> unsure;
  for (const consensus::Member& member : known.members) {
    const ServerStatus* server = cluster.find(member.id);
    if (server == nullptr || !server->reachable || server->lost_data) unsure.push_back(member.id);
  }
  const auto is_ahead = [&](const ServerStatus& server) {
    return server.rank() > cluster.find(plan.best)->rank();
  };
  if (!could_serve_alone(known, unsure, plan.site) && std::ranges::none_of(cluster.servers, is_ahead))
    return "";
  const std::string doubt = doubt_of_tiebreaker(plan, cluster);
  return doubt.empty() ? "" : "another site could be serving, and " + doubt;
}

std::runtime_error refusal_without_last_resort(const std::string& lack) {
  return std::runtime_error(fmt::format(
      "{}. Bring a second place back. If two are lost, switch off every server that doesn't answer, and add "
      "--last-resort",
      lack));
}

std::runtime_error refusal_to_pass(const Later& later) {
  return std::runtime_error(fmt::format(
      "{}. Start the servers that have those writes, or restore a backup. To accept the loss instead, add "
      "--last-resort",
      later.words));
}

void check_passes_no_log(const Promotion& plan, const ClusterStatus& cluster) {
  const auto is_heir = [&](const ServerStatus& server) {
    return std::ranges::count(plan.heirs, server.id) > 0;
  };
  const ServerStatus& newest =
      *std::ranges::max_element(cluster.servers, {}, [&](const ServerStatus& server) {
        return std::tuple(server.membership.is_tiebreaker(server.id) ? consensus::Rank{} : server.rank(),
                          is_heir(server), could_inherit(server));
      });
  if (is_heir(newest)) return;
  const bool is_elsewhere = could_inherit(newest) && newest.place->site != plan.site;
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
                  newest.id.value, plan.site, newest.last_index.value, way));
}

// A write that needed both sites may have reached only one voter of this one.
void check_passes_no_voter(const Promotion& plan, const ClusterStatus& cluster) {
  const consensus::Membership membership = cluster.find(plan.best)->membership.reinstated();
  const auto is_gone = [&](const consensus::Member& member) {
    const ServerStatus* server = cluster.find(member.id);
    return server == nullptr || !server->reachable || server->lost_data;
  };
  if (!membership.spans_sites() || !are_enough(consensus::Enough::to_commit, membership, is_gone)) return;
  for (const ServerId id : plan.silent) {
    if (!membership.is_voter(id) || membership.find(id)->site != plan.site) continue;
    throw std::runtime_error(fmt::format(
        "server {} may be the only one of site {} that has the last writes. Start it, on an empty "
        "folder if its disk is lost",
        id.value, plan.site));
  }
}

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

std::vector<ServerId> sure_third_places(const ClusterStatus& cluster) {
  std::vector<ServerId> ids;
  for (const ServerStatus& server : cluster.servers) {
    if (server.missed_no_promotion && server.membership.is_arbiter(server.id)) ids.push_back(server.id);
  }
  return ids;
}

Promotion plan_to_go_on_alone(const ServerStatus& leader, const ClusterStatus& cluster, bool is_allowed) {
  Promotion plan{.way = Promotion::Way::alone,
                 .site = leader.place->site,
                 .third_places = sure_third_places(cluster),
                 .is_last_resort = true};
  if (!is_allowed) {
    throw refusal_without_last_resort(fmt::format(
        "site {} has elected a leader, which waits for a second place. --site names any other", plan.site));
  }
  for (const ServerStatus& server : cluster.servers) {
    if (!server.reachable) plan.silent.push_back(server.id);
  }
  plan.account =
      fmt::format("Site {} would serve alone. If another site was promoted, its writes are not here.\n{}",
                  plan.site, demand_of_last_resort(plan.silent));
  if (const std::optional<Later> later = known_beyond(leader, cluster))
    plan.account += fmt::format("Beware: {}.\n", later->words);
  return plan;
}

}  // namespace

Term Promotion::term_at(const ClusterStatus& surveyed, std::chrono::system_clock::time_point now) const {
  const Term least = term_beyond_reach(surveyed, now);
  return least + (best.value - least.value) % kServersInATerm;
}

// The heirs come first. They may refuse, and a tiebreaker that forgets its fence learns it again from them.
std::vector<Promotion::Order> Promotion::orders(const ClusterStatus& surveyed, Term term) const {
  using nlohmann::json;
  std::vector<Order> all;
  all.reserve(2 * heirs.size() + fenced.size());
  const auto fence = [&](ServerId id) {
    const json word = {{"term", term.value},
                       {"start", surveyed.find(id)->start},
                       {"is_heir", std::ranges::count(heirs, id) > 0}};
    all.push_back({id, "fence", word.dump()});
  };
  std::ranges::for_each(heirs, fence);
  std::ranges::for_each(fenced, fence);
  for (const ServerId id : heirs) {
    const json word = {{"term", term.value},
                       {"present", numbers_of(heirs)},
                       {"start", surveyed.find(id)->start},
                       {"knows_no_change", testimony.knows_no_change},
                       {"not_ahead", numbers_of(testimony.not_ahead)}};
    all.push_back({id, "promote", word.dump()});
  }
  return all;
}

void Promotion::check_once_fenced(const ClusterStatus& cluster) const {
  check_passes_no_log(*this, cluster);
  if (const std::string lack = lack_of_agreement(*this, cluster); !lack.empty() && !is_last_resort)
    throw refusal_without_last_resort(lack);
  if (const auto later = known_beyond(*cluster.find(best), cluster); later && !needs_word())
    throw refusal_to_pass(*later);
  if (testimony != consensus::Testimony{} && testimony != testimony_for(*this, cluster))
    throw std::runtime_error("the servers no longer prove that no write would be lost");
}

bool is_settled(const ClusterStatus& cluster) {
  return cluster.leader || std::ranges::any_of(cluster.servers, &ServerStatus::is_waiting) ||
         (!could_elect(cluster) && std::ranges::all_of(cluster.servers, [](const ServerStatus& server) {
           return !server.follows || server.is_arbiter();
         }));
}

Promotion plan_promotion(const ClusterStatus& cluster, std::string site, const std::string& home,
                         bool allows_last_resort) {
  const ServerStatus* leader = cluster.find(cluster.leader);
  const bool is_led = leader != nullptr && leader->place && leader->promotion == cluster.latest_promotion();
  if (is_led && (site.empty() ? leader->place->site != home : leader->place->site == site)) {
    if (leader->remedy == consensus::Remedy::second_site)
      throw std::runtime_error(fmt::format("site {} leads already. {}", leader->place->site, leader->advice));
    return {.site = leader->place->site};
  }
  for (const ServerStatus& server : cluster.servers) {
    if (is_led || !server.is_waiting() || !server.place || server.promotion != cluster.latest_promotion() ||
        !(site.empty() || site == server.place->site))
      continue;
    return plan_to_go_on_alone(server, cluster, allows_last_resort);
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
    (inherits ? plan.heirs : server.reachable ? plan.fenced : plan.silent).push_back(server.id);
  }
  if (const std::string flaw = flaw_in_heirs(best->membership, site, plan.heirs); !flaw.empty())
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
  check_passes_no_log(plan, cluster);
  check_passes_no_voter(plan, cluster);
  const std::string lack = lack_of_agreement(plan, cluster);
  const std::optional<Later> later = known_beyond(*best, cluster);
  if (!lack.empty() && !allows_last_resort) throw refusal_without_last_resort(lack);
  if (later && !allows_last_resort) throw refusal_to_pass(*later);
  plan.is_last_resort = !lack.empty();
  plan.passes_later = later.has_value();
  plan.third_places = sure_third_places(cluster);
  plan.testimony = testimony_for(plan, cluster);
  plan.account = account_of(plan, cluster);
  if (later) plan.account += fmt::format("Beware: {}.\n", later->words);
  if (plan.is_last_resort)
    plan.account += fmt::format("This is the last resort: {}.\n{}", lack, demand_of_last_resort(plan.silent));
  return plan;
}

// A third place that the leader can't reach would go on believing that no site serves without it.
std::vector<Promotion::Order> Promotion::orders_to_go_on_alone(const ServerStatus& leader,
                                                               const ClusterStatus& cluster) const {
  std::set<ServerId> told(third_places.begin(), third_places.end());
  std::ranges::copy(sure_third_places(cluster), std::inserter(told, told.end()));
  std::vector<Order> all;
  for (const ServerId id : told) {
    if (id != leader.id && !planted(Bug::go_on_alone_untold)) all.push_back({id, "withdraw", "{}"});
  }
  all.push_back({leader.id, "go_on_alone", nlohmann::json{{"term", leader.promotion.value}}.dump()});
  return all;
}

}  // namespace larch::admin
