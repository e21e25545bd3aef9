#include <fmt/core.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <span>
#include <thread>

#include "admin/last_resort.h"
#include "admin/members.h"
#include "admin/promotion.h"
#include "admin/times.h"
#include "base/codec.h"
#include "cli/cluster_options.h"
#include "cli/subcommand.h"
#include "state/notes.h"

namespace larch::cli {
namespace {

using Way = admin::Promotion::Way;

constexpr Duration kPatience = 60s;
constexpr Duration kForgettingALeader = 2s;
constexpr uint64_t kEntriesToDate = 16;

struct PromoteArguments {
  std::string site;
  bool last_resort = false;
  bool yes = false;
};

template <class Test>
admin::ClusterStatus survey_until(admin::Client& client, Duration patience, Test is_enough) {
  for (const Instant deadline = BootClock::now() + patience;;
       std::this_thread::sleep_for(admin::kRetryPause)) {
    admin::ClusterStatus cluster = admin::summarize(client.survey());
    if (is_enough(cluster) || BootClock::now() >= deadline) return cluster;
  }
}

admin::ClusterStatus settled_survey(admin::Client& client) {
  admin::ClusterStatus cluster = survey_until(client, kForgettingALeader, admin::is_settled);
  if (cluster.leader || std::ranges::none_of(cluster.servers, &admin::ServerStatus::is_waiting))
    return cluster;
  std::this_thread::sleep_for(kForgettingALeader);  // Every new leader waits for a moment.
  return survey_until(client, kForgettingALeader, admin::is_settled);
}

std::string home_site(const config::Config& config) {
  if (!config.preferred_site.empty()) return config.preferred_site;
  for (const config::Server& server : config.servers) {
    if (server.place.role == consensus::Role::voter) return server.place.site;
  }
  return std::string(consensus::kMainSite);
}

admin::Promotion plan(admin::ClusterStatus cluster, const config::Config& config,
                      const PromoteArguments& given) {
  // A server may have joined or moved after every log here ends.
  for (admin::ServerStatus& server : cluster.servers) {
    const auto filed = std::ranges::find(config.servers, server.id, &config::Server::id);
    if (server.last_index || filed == config.servers.end()) continue;
    if (!server.place) server.place = filed->place;
    if (!server.reachable && filed->place.site != consensus::kMainSite)
      server.place->site = filed->place.site;
  }
  try {
    return admin::plan_promotion(cluster, given.site, home_site(config), given.last_resort);
  } catch (const std::runtime_error& refusal) {
    throw std::runtime_error(fmt::format("nothing was changed: {}", refusal.what()));
  }
}

// Empty if its last entries have no date.
std::string date_of_log(admin::Client& client, const admin::ServerStatus& server) {
  const uint64_t first =
      std::max(server.first_index.value + kEntriesToDate, server.commit_index.value) - kEntriesToDate;
  const admin::Answer answer = client.ask(
      server.id, "log_date", nlohmann::json{{"first", first}, {"last", server.commit_index.value}}.dump());
  if (answer.status != Status::ok) return "";
  const auto last = codec::decode<state::WallTime>(answer.body);
  if (last == state::WallTime{}) return "";
  return fmt::format("That log is whole up to {}, which was {} s ago.\n", admin::format_time(last),
                     (admin::wall_time() - last) / 1s);
}

void take_word(const PromoteArguments& given, std::string_view demand) {
  if (given.yes) return;
  std::cout << demand << "Type yes to go on: " << std::flush;
  if (std::string answer; !std::getline(std::cin, answer) || answer != "yes")
    throw std::runtime_error("nothing was changed");
}

// False if it must be repeated.
bool let_go_on_alone(admin::Client& client, const std::vector<admin::Promotion::Order>& orders) {
  for (const auto& [server, verb, arguments] : std::span(orders).first(orders.size() - 1)) {
    try {
      client.call(server, verb, arguments);
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format(
          "server {} could not be told of the last resort, so switch it off too, and run this again: {}",
          server.value, error.what()));
    }
  }
  return client.ask(orders.back().server, orders.back().verb, orders.back().arguments).status == Status::ok;
}

// Until a leader of that promotion serves.
ServerId await_service(admin::Client& client, const admin::Promotion& promotion, Term term) {
  bool is_half_done = false;  // A third place has withdrawn, so the leader's lease may be its last.
  const auto serves = [&](const admin::ClusterStatus& cluster) {
    for (const admin::ServerStatus& server : cluster.servers) {
      if (promotion.is_last_resort && server.promotion == term &&
          (server.is_waiting() || (is_half_done && server.id == cluster.leader)))
        is_half_done = !let_go_on_alone(client, promotion.orders_to_go_on_alone(server, cluster));
    }
    const admin::ServerStatus* leader = cluster.find(cluster.leader);
    return !is_half_done && leader != nullptr && leader->promotion >= term &&
           leader->applied_index > cluster.epochs.current().follows;
  };
  const admin::ClusterStatus cluster = survey_until(client, kPatience, serves);
  if (!serves(cluster)) throw std::runtime_error("that site does not serve yet\n" + cluster.to_text());
  return cluster.leader;
}

ServerId carry_out(admin::Client& client, const admin::Promotion& promotion,
                   const admin::ClusterStatus& surveyed) {
  if (promotion.way == Way::alone) return await_service(client, promotion, surveyed.latest_promotion());
  const Term term = promotion.term_at(surveyed, std::chrono::system_clock::now());
  const auto give = [&](std::string_view wanted) {
    try {
      for (const auto& [server, verb, arguments] : promotion.orders(surveyed, term)) {
        if (verb == wanted) client.call(server, verb, arguments);
      }
    } catch (const std::exception& error) {
      throw std::runtime_error(
          fmt::format("the promotion stopped at {}. If `larch status` shows no leader, or any fenced server, "
                      "run this again",
                      error.what()));
    }
  };
  give("fence");
  try {
    if (!promotion.fenced.empty()) promotion.check_once_fenced(admin::summarize(client.survey()));
  } catch (const std::runtime_error& refusal) {
    throw std::runtime_error(fmt::format(
        "the servers are now fenced, and serve nothing until a promotion is run again: {}", refusal.what()));
  }
  give("promote");
  std::cout << "Waiting for the old site's leases to end. If this is interrupted, run it again.\n"
            << std::flush;
  return await_service(client, promotion, term);
}

// After a power cut the new voters would wait for it. One at a site of its own may only be away.
void part_with_silent_arbiters(admin::Client& client) {
  const admin::ClusterStatus surveyed =
      survey_until(client, kPatience,
                   [](const admin::ClusterStatus& cluster) { return static_cast<bool>(cluster.leader); });
  const admin::ServerStatus* leader = surveyed.find(surveyed.leader);
  if (leader == nullptr) throw std::runtime_error("the leader is gone again, so run this once more");
  for (const admin::ServerStatus& arbiter : surveyed.servers) {
    const consensus::Member* member = leader->membership.find(arbiter.id);
    const bool is_still_away = leader->promotion && member != nullptr && member->is_new && !arbiter.reachable;
    if (!arbiter.has_role(consensus::Role::arbiter) || !is_still_away) continue;
    size_t neighbours = 0;
    bool any_answers = false;
    for (const admin::ServerStatus& other : surveyed.servers) {
      if (!other.place || other.is_arbiter() || other.place->site != arbiter.place->site) continue;
      ++neighbours;
      any_answers = any_answers || other.reachable;
    }
    if (neighbours == 0 || any_answers) {
      fmt::print(
          "Arbiter {0} is silent. If it is lost, run `larch member remove {0}`, or the voters will wait for "
          "it after a power cut.\n",
          arbiter.id.value);
      continue;
    }
    fmt::print(
        "Removing arbiter {}, which was lost with its site. If it returns, start it on its own folder, "
        "so that it lists the lost writes that it holds.\n",
        arbiter.id.value);
    admin::remove_member(client, arbiter.id, kPatience);
  }
}

void promote(const config::Config& config, const PromoteArguments& given) {
  admin::Client client(config);
  const admin::ClusterStatus cluster = settled_survey(client);
  const admin::Promotion promotion = plan(cluster, config, given);
  if (promotion.way == Way::none) {
    fmt::print("site {} serves already. --site names any other\n", promotion.site);
    return part_with_silent_arbiters(client);
  }
  std::cout << promotion.account << (promotion.best ? date_of_log(client, *cluster.find(promotion.best)) : "")
            << std::flush;
  take_word(given, promotion.is_last_resort ? "If that is not so, two sites may serve. " : "");
  if (!given.yes && plan(settled_survey(client), config, given) != promotion)
    throw std::runtime_error("the servers have changed meanwhile, so nothing was done; run this again");
  const ServerId leader = promotion.way == Way::move ? admin::prefer_site(client, promotion.site, kPatience)
                                                     : carry_out(client, promotion, cluster);
  fmt::print("server {} leads, at site {}\n", leader.value, promotion.site);
  if (promotion.way == Way::forced) part_with_silent_arbiters(client);
}

const Subcommands kPromote([](CLI::App& larch) {
  CLI::App& command = *larch.add_subcommand("promote", "Make the standby the cluster");
  auto given = std::make_shared<PromoteArguments>();
  command.callback([cluster = ClusterOptions::add_to(command), given] { promote(cluster->load(), *given); });
  command.add_flag("--yes", given->yes, "Don't ask first");
  command.add_option("--site", given->site, "The site to promote, if not the standby")->type_name("NAME");
  command.add_flag("--last-resort", given->last_resort,
                   "Serve though no second place agrees, or writes are known to be lost: your word that the "
                   "silent servers are off");
  command.footer("It needs the tiebreaker or the other site to answer. It says what may be lost, and asks.");
});

}  // namespace
}  // namespace larch::cli
