#include "bench/commands.h"
#include "bench/mumps/target.h"
#include "cli/instead_of.h"
#include "cli/subcommand.h"

namespace larch::cli {
namespace {

bench::TargetMaker add_agent_options(CLI::App& command) {
  struct Where {
    std::string folder;
    std::vector<std::string> agents;
    bool no_local_cache = false;
    bool mumps = false;
  };
  const auto where = std::make_shared<Where>();
  CLI::Option* dir =
      command.add_option("--dir", where->folder, "Use every agent of the cluster that `larch up` runs there");
  CLI::Option* agent = command.add_option("--agent", where->agents, "An agent's socket; may be repeated")
                           ->envname("LARCH_AGENT")
                           ->allow_extra_args(false);
  use_instead_of(dir, agent);
  command.add_flag("--no-local-cache", where->no_local_cache, "Send every read at least as far as the agent");
  if (command.get_name() == "clinic" || command.get_name() == "merge") {
    command
        .add_flag("--mumps", where->mumps,
                  "Run each session as an M process, on the database that $gtmgbldir names")
        ->excludes(dir);
  }
  return [where, &command] {
    if (where->mumps) {
      for (const char* other : {"--style", "--tangled-saves"}) {
        const CLI::Option* option = command.get_option_no_throw(other);
        if (option != nullptr && option->count() > 0) throw CLI::ExcludesError("--mumps", other);
      }
      return bench::mumps::target();
    }
    return bench::larch_target(where->folder.empty() ? where->agents : bench::agents_in(where->folder),
                               !where->no_local_cache);
  };
}

const Subcommands kBench([](CLI::App& larch) {
  bench::add_commands(group(larch, "bench", "Measure a cluster, checking every answer"), add_agent_options);
});

}  // namespace
}  // namespace larch::cli
