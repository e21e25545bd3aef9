#include <fmt/core.h>

#include "cli/subcommand.h"
#include "gateway/gnp/directory.h"

namespace larch::cli {
namespace {

void add(CLI::App& larch) {
  CLI::App* command = larch.add_subcommand(
      "gtm-env", "Write a GT.M global directory that uses Larch, and print the environment for it");
  const auto options = std::make_shared<gnp::DirectoryOptions>();
  options->local_globals = {"TMP", "UTILITY"};
  command->add_option("folder", options->folder, "Where the directory and the local database file go")
      ->type_name("DIR")
      ->required();
  command->add_option("--gnp", options->port, "The port given to `larch agent --gnp`")
      ->type_name("PORT")
      ->check(CLI::Range(1, 65535))
      ->required();
  CLI::Option* local =
      command
          ->add_option("--local", options->local_globals, "The globals that stay on this machine, as TMP,ZZ*")
          ->type_name("NAMES")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->capture_default_str();
  command
      ->add_flag_callback(
          "--no-local", [options] { options->local_globals.clear(); }, "Keep every global in Larch")
      ->excludes(local);
  command->add_option("--gtm-dist", options->gtm_dist, "The folder of `mumps`; by default, Debian's")
      ->type_name("DIR")
      ->envname("gtm_dist");
  command->footer("Use it as: eval \"$(larch gtm-env --gnp PORT DIR)\"");
  command->callback([options] { fmt::print("{}", gnp::write_global_directory(*options)); });
}

const Subcommands kGtmEnv(add);

}  // namespace
}  // namespace larch::cli
