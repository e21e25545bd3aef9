#include <fmt/core.h>

#include "cli/rights_options.h"
#include "cli/size_option.h"
#include "cli/subcommand.h"
#include "consensus/members/layout.h"
#include "launch/certificates.h"
#include "launch/local_cluster.h"
#include "launch/setup.h"

namespace larch::cli {
namespace {

const auto kPort = CLI::Range(1, 65535);

void add_up(CLI::App& larch) {
  auto cluster = std::make_shared<launch::LocalCluster>();
  CLI::App& up = *larch.add_subcommand("up", "Run a whole cluster on this machine, until interrupted");
  up.add_option("--dir", cluster->folder, "Where its data, logs and cluster.json go")
      ->type_name("DIR")
      ->required();
  up.add_option("--servers", cluster->servers, "How many servers vote; 3 by default, or 5 at three sites")
      ->check(CLI::IsMember({3, 5}));
  up.add_flag("--standby", cluster->standby,
              "Add a second site, with a replica for each voter, and a tiebreaker");
  up.add_flag("--arbiter", cluster->arbiter,
              "Make the last server an arbiter; with --standby, at a third site, and the voters at two");
  up.add_option("--agents", cluster->agents, "How many agents; 1 by default")->check(CLI::Range(0, 1000));
  up.add_option("--port", cluster->first_port, "The first server's port; 7400 by default")->check(kPort);
  add_size(up, "--memory", cluster->memory_bytes, "Each server's memory, such as 4GiB");
  up.add_option("--page-cache", cluster->page_cache,
                "false keeps the servers' data out of the kernel's cache");
  up.add_option("--packet-budget", cluster->packet_budget, "The packets that each server may send a second")
      ->check(CLI::Range(config::kLeastPacketBudget, config::kMostPacketBudget));
  add_size(up, "--cache", cluster->cache_bytes, "Each agent's cache; 0 turns it off");
  up.add_option("--omi", cluster->omi_port, "The first agent's port for OMI")->check(kPort);
  up.add_option("--database", cluster->databases, "Another name that OMI programs have for the tree")
      ->type_name("NAME");
  up.add_option("--metrics", cluster->metrics_port, "The first port for metrics: servers, then agents")
      ->check(kPort);
  up.add_option("--witness", cluster->witness, "The servers' witness folder")->type_name("DIR");
  up.footer(
      "Prints `ready` when it can serve. Run again, it keeps the data. It restarts no process that dies.");
  up.callback([cluster] { launch::run_local_cluster(*cluster); });
}

struct InitOptions {
  std::string file = config::kDefaultFile;
  std::vector<uint64_t> ids;
  launch::CertificateOrder order;
  RightsOptions rights;
  int days = launch::kCertificateLife.count();
};

void init(const InitOptions& options) {
  if (!options.ids.empty() && options.rights.text())
    throw CLI::ValidationError("--id", "a server has no rights to limit");
  const config::Config config = config::load(options.file);
  for (const uint64_t id : options.ids) {
    launch::form_server(config, ServerId{id});
    fmt::print("formed server {} in {}\n", id, config.server(ServerId{id}).data.string());
  }
  if (!options.ids.empty()) {
    for (const std::string& line : outlook_of(launch::founders_of(config))) fmt::print("{}\n", line);
    return;
  }
  launch::CertificateOrder order = options.order;
  order.rights = options.rights.text();
  order.life = std::chrono::days(options.days);
  const auto written = launch::make_certificates(config, order);
  for (const auto& [file, rights] : written) {
    fmt::print("wrote {}\n", file.string());
    if (rights)
      fmt::print("  for {} days, with the rights: {}\n", options.days,
                 rights->empty() ? "everything" : printable(Rights::of(*rights)));
  }
  if (written.empty()) fmt::print("every certificate is already in {}\n", config.certificates.string());
}

void add_init(CLI::App& larch) {
  auto options = std::make_shared<InitOptions>();
  CLI::App& command =
      *larch.add_subcommand("init", "Make a cluster's certificates, or form a server's folder");
  command.add_option("--config", options->file, "The cluster's configuration file")
      ->type_name("FILE")
      ->envname("LARCH_CONFIG")
      ->capture_default_str();
  auto* id =
      command.add_option("--id", options->ids, "Form this server's data folder, for a new cluster only");
  command.add_option("--agent", options->order.machines, "Make agent-NAME.pem, for one application machine")
      ->type_name("NAME")
      ->excludes(id);
  command.add_option("--operator", options->order.operators, "Make admin-NAME.pem, for one operator")
      ->type_name("NAME")
      ->excludes(id);
  options->rights.add_to(command);
  command.add_flag("--renew", options->order.renew, "Make every certificate again")->excludes(id);
  command.add_option("--days", options->days, "How long new certificates last")
      ->check(CLI::Range(1, 36500))
      ->capture_default_str()
      ->excludes(id);
  command.footer(
      "Run it once to make the certificates, and then with --id on each founding server.\n"
      "A server that joins later, or has lost its disk, starts on an empty folder instead.");
  command.callback([options] { init(*options); });
}

const Subcommands kLaunch([](CLI::App& larch) {
  add_up(larch);
  add_init(larch);
});

}  // namespace
}  // namespace larch::cli
