#include "base/log.h"
#include "cli/cluster_options.h"
#include "cli/subcommand.h"
#include "daemon/run_server.h"
#include "net/descriptor.h"

namespace larch::cli {
namespace {

const Subcommands kServer([](CLI::App& larch) {
  CLI::App& command = *larch.add_subcommand("server", "Run one server of a cluster, until SIGINT or SIGTERM");
  const auto cluster = ClusterOptions::add_to(command);
  const auto id = std::make_shared<uint64_t>();
  command.add_option("--id", *id, "Which of the configuration's servers this is")->required();
  command.callback([=] {
    net::raise_descriptor_limit();  // It is slow once there are threads.
    log::write_in_background();
    server::run_server(cluster->load(), {*id});
  });
});

}  // namespace
}  // namespace larch::cli
