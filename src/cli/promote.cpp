#include <fmt/core.h>

#include <iostream>
#include <nlohmann/json.hpp>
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
  std::vector<std::string> not_promoted;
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
  return survey_until(client, kForgettingALeader, [](const admin::ClusterStatus& cluster) {
    return cluster.leader || std::ranges::none_of(cluster.servers, [](const admin::ServerStatus& server) {
             return static_cast<bool>(server.follows);
           });
  });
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
    return admin::plan_promotion(cluster, given.site, home_site(config), given.not_promoted);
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

ServerId carry_out(admin::Client& client, const admin::Promotion& promotion,
                   const admin::ClusterStatus& surveyed) {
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
    if (!promotion.fenced.empty()) promotion.check_passes_no_log(admin::summarize(client.survey()));
  } catch (const std::runtime_error& refusal) {
    throw std::runtime_error(fmt::format(
        "the servers are now fenced, and serve nothing until a promotion is run again: {}", refusal.what()));
  }
  give("promote");
  std::cout << "Waiting for the old site's leases to end. If this is interrupted, run it again.\n"
            << std::flush;
  const auto serves = [&](const admin::ClusterStatus& cluster) {
    const admin::ServerStatus* leader = cluster.find(cluster.leader);
    return leader != nullptr && leader->promotion >= term &&
           leader->applied_index > cluster.epochs.current().follows;
  };
  admin::ClusterStatus cluster = survey_until(client, kPatience / 3, serves);
  // The order lapses if the heirs are held up. One that has restarted may have missed another promotion.
  const auto has_run_on = [&](ServerId id) { return cluster.find(id)->start == surveyed.find(id)->start; };
  for (int tries = 1; tries < 3 && !serves(cluster); ++tries) {
    if (std::ranges::all_of(promotion.heirs, has_run_on)) give("promote");
    cluster = survey_until(client, kPatience / 3, serves);
  }
  if (!serves(cluster)) throw std::runtime_error("that site does not serve yet\n" + cluster.to_text());
  return cluster.leader;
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
    if (!arbiter.is_arbiter() || !is_still_away) continue;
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
  take_word(given, promotion.off.empty() ? "" : "Make sure that those servers are off. ");
  if (!given.yes && plan(settled_survey(client), config, given) != promotion)
    throw std::runtime_error("the servers have changed meanwhile, so nothing was done; run this again");
  const ServerId leader = promotion.way == Way::move ? admin::prefer_site(client, promotion.site, kPatience)
                                                     : carry_out(client, promotion, cluster);
  fmt::print("server {} leads, at site {}\n", leader.value, promotion.site);
  if (promotion.way == Way::forced) part_with_silent_arbiters(client);
}

void resume(const config::Config& config, const PromoteArguments& given) {
  admin::Client client(config);
  const bool is_founding = admin::plan_resuming(admin::summarize(client.survey())).is_founding;
  take_word(given, is_founding
                       ? "This begins an EMPTY database. Make sure that no silent replica holds any data. "
                       : "Make sure that the silent site was not promoted, and is off if its promotion was "
                         "begun, or two sites will serve. ");
  // The question may have waited through a whole promotion.
  const admin::ClusterStatus cluster = admin::summarize(client.survey());
  const admin::Resuming resuming = admin::plan_resuming(cluster);
  if (resuming.is_founding != is_founding)
    throw std::runtime_error("the cluster has changed meanwhile, so nothing was done; run this again");
  const Term term = admin::term_beyond_reach(cluster, std::chrono::system_clock::now());
  for (const auto& [server, verb, arguments] : resuming.orders(cluster, term))
    client.call(server, verb, arguments);
  const auto needs_forcing = [](const admin::ClusterStatus& now) {
    return std::ranges::any_of(now.servers, [](const admin::ServerStatus& server) {
      return server.advice.find("force-verified") != std::string::npos;
    });
  };
  const admin::ClusterStatus after =
      survey_until(client, 30s, [&, earliest = BootClock::now() + 3s](const admin::ClusterStatus& now) {
        return now.leader || (BootClock::now() > earliest && needs_forcing(now));
      });
  if (after.leader) return fmt::print("server {} leads\n", after.leader.value);
  if (!needs_forcing(after))
    throw std::runtime_error("the voters have your word, but no leader yet\n" + after.to_text());
  fmt::print("The voters have your word, but need another step:\n{}", after.to_text());
}

std::pair<CLI::App*, PromoteArguments*> add_command(CLI::App& parent, const std::string& name,
                                                    const std::string& description,
                                                    void (*action)(const config::Config&,
                                                                   const PromoteArguments&)) {
  CLI::App* command = parent.add_subcommand(name, description);
  auto given = std::make_shared<PromoteArguments>();
  command->callback(
      [cluster = ClusterOptions::add_to(*command), given, action] { action(cluster->load(), *given); });
  command->add_flag("--yes", given->yes, "Don't ask first");
  return {command, given.get()};
}

const Subcommands kPromote([](CLI::App& larch) {
  const auto [command, given] = add_command(larch, "promote", "Make the standby the cluster", promote);
  command->add_option("--site", given->site, "The site to promote, if not the standby")->type_name("NAME");
  command
      ->add_option("--not-promoted", given->not_promoted,
                   "Your word that this silent site or server was not promoted")
      ->type_name("NAME");
  command->footer(
      "It says what may be lost, and asks for your word that the servers that don't answer are off.");
  add_command(group(larch, "site", "Move a cluster between its sites"), "resume",
              "Let restarted voters serve, though they can't ask the standby whether it was promoted",
              resume);
});

}  // namespace
}  // namespace larch::cli
