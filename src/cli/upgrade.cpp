#include "admin/upgrade.h"

#include <fmt/format.h>

#include "cli/cluster_options.h"
#include "cli/subcommand.h"

namespace larch::cli {
namespace {

void confirm(admin::Client& client, const admin::Releases& releases) {
  if (!releases.old_copiers.empty())
    throw std::runtime_error(
        fmt::format("nothing has changed, since {}", fmt::join(releases.obstacles, ", and ")));
  // Also if the leader's log has it already, since an earlier try may not have committed.
  admin::raise_format(client, releases.newest_format);
  if (releases.format == releases.newest_format)
    return fmt::print("the cluster is in format {} already\n", releases.format);
  fmt::print("the cluster is now in format {}, and no server can go back\n", releases.newest_format);
}

void add_upgrade(CLI::App& larch) {
  CLI::App* command = larch.add_subcommand("upgrade", "Show who runs which release, or confirm an upgrade");
  const auto cluster = ClusterOptions::add_to(*command);
  CLI::Option* json = command->add_flag("--json")->description("Print JSON, with every process");
  const CLI::Option* confirms =
      command->add_flag("--confirm")
          ->description("Move the data to the new release's format. It can't be undone")
          ->excludes(json);
  command->callback([=] {
    admin::Client client(cluster->load());
    const admin::Releases releases = admin::survey_releases(client);
    if (*confirms) return confirm(client, releases);
    fmt::print("{}", *json ? releases.to_json() : releases.to_text());
  });
}

const Subcommands kUpgrade(add_upgrade);

}  // namespace
}  // namespace larch::cli
