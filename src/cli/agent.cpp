#include <optional>

#include "agent/run_agent.h"
#include "base/log.h"
#include "cli/cluster_options.h"
#include "cli/subcommand.h"
#include "net/descriptor.h"

namespace larch::cli {
namespace {

// What the command line may set in place of the configuration file.
struct Overrides {
  std::optional<std::string> socket;
  std::optional<std::string> cache;
  std::optional<std::string> metrics;
  std::optional<uint16_t> omi;
  std::vector<std::string> databases;
};

void add_agent(CLI::App& larch) {
  CLI::App& command = *larch.add_subcommand("agent", "Run the agent that this machine's clients connect to");
  const auto cluster = ClusterOptions::add_to(command);
  const auto overrides = std::make_shared<Overrides>();
  command.add_option("--socket", overrides->socket, "The Unix socket to listen on")->type_name("PATH");
  command.add_option("--cache", overrides->cache, "The cache's size, such as 256MiB; 0 turns it off")
      ->type_name("SIZE");
  command.add_option("--metrics", overrides->metrics, "Where to serve metrics")->type_name("HOST:PORT");
  command.add_option("--omi", overrides->omi, "Serve OMI programs on this loopback port")
      ->type_name("PORT")
      ->check(CLI::Range(1, 65535));
  command
      .add_option("--database", overrides->databases, "Another name that those programs have for the tree")
      ->type_name("NAME");
  command.callback([cluster, overrides] {
    net::raise_descriptor_limit();  // It is slow once there are threads.
    log::write_in_background();
    config::Config config = cluster->load();
    if (overrides->socket) config.agent.socket = *overrides->socket;
    if (overrides->cache) config.agent.cache_bytes = config::parse_size(*overrides->cache);
    if (overrides->metrics) config.agent.metrics = *overrides->metrics;
    if (overrides->omi) config.agent.omi_port = overrides->omi;
    if (!overrides->databases.empty()) config.agent.databases = overrides->databases;
    agent::run(config);
  });
}

const Subcommands kAgent(add_agent);

}  // namespace
}  // namespace larch::cli
