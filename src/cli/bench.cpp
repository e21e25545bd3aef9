#include "bench/commands.h"
#include "cli/instead_of.h"
#include "cli/subcommand.h"

namespace larch::cli {
namespace {

bench::TargetMaker add_agent_options(CLI::App& command) {
  struct Where {
    std::string folder;
    std::vector<std::string> agents;
    bool no_local_cache = false;
  };
  const auto where = std::make_shared<Where>();
  CLI::Option* dir =
      command.add_option("--dir", where->folder, "Use every agent of the cluster that `larch up` runs there");
  CLI::Option* agent = command.add_option("--agent", where->agents, "An agent's socket; may be repeated")
                           ->envname("LARCH_AGENT")
                           ->allow_extra_args(false);
  use_instead_of(dir, agent);
  command.add_flag("--no-local-cache", where->no_local_cache, "Send every read at least as far as the agent");
  return [where] {
    return bench::larch_target(where->folder.empty() ? where->agents : bench::agents_in(where->folder),
                               !where->no_local_cache);
  };
}

const Subcommands kBench([](CLI::App& larch) {
  bench::add_commands(group(larch, "bench", "Measure a cluster, checking every answer"), add_agent_options);
});

}  // namespace
}  // namespace larch::cli
