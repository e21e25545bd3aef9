#include <fmt/core.h>

#include <cstdio>

#include "cli/subcommand.h"
#include "client/async_client.h"
#include "gtm/setup/directory.h"

namespace larch::cli {
namespace {

CLI::Option* add_names(CLI::App& command, const std::string& option, std::vector<std::string>& names,
                       const std::string& help) {
  return command.add_option(option, names, help)
      ->type_name("NAMES")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->capture_default_str();
}

void print_guard() {
  fmt::print("{}", gtm::kShellGuard);
  (void)std::fflush(stdout);
}

void add(CLI::App& larch) {
  CLI::App* command = larch.add_subcommand(
      "gtm-env", "Write a GT.M global directory that uses Larch, and print the environment for it");
  const auto options = std::make_shared<gtm::DirectoryOptions>();
  gtm::Settings& settings = options->settings;
  settings.local_globals = {"TMP", "UTILITY"};

  command->add_option("folder", settings.folder, "Where the global directory goes")
      ->type_name("DIR")
      ->required();

  command->add_option("--agent", settings.agent, "The socket of this machine's agent")
      ->type_name("SOCKET")
      ->envname("LARCH_AGENT")
      ->required()
      ->check([](const std::string& path) {
        if (path.empty()) return "the path is empty";
        return sockets_in(path) == std::vector{path} ? "" : "it takes one socket, and not a list";
      });
  command->add_option("--cluster", settings.cluster, "The cluster's id, so that no agent need be running")
      ->type_name("ID");

  CLI::Option* local = add_names(*command, "--local", settings.local_globals,
                                 "The globals in which a process keeps what lies under its $JOB, as TMP,ZZ*");
  command->add_option("--local-mib", settings.local_mib, "The most memory that a process may use for that")
      ->check(CLI::Range(1, 1 << 20))
      ->capture_default_str();
  command
      ->add_flag_callback(
          "--no-local", [&settings] { settings.local_globals.clear(); }, "Keep every node in Larch")
      ->excludes(local);
  add_names(*command, "--database", settings.databases,
            "Other files that mean Larch, in a directory of your own");
  command->add_flag("--restart-all", settings.restart_all,
                    "Take a TSTART with no list of variables for TSTART *, so that it can restart");
  command->add_flag("!--no-runs", settings.runs, "Await each call, in place of going on to the next output");
  command->add_option("--gtm-dist", options->gtm_dist, "The folder of `mumps`; by default, Debian's")
      ->type_name("DIR")
      ->envname("gtm_dist");
  command->footer("Use it as: eval \"$(larch gtm-env DIR)\"");
  larch.failure_message([command](const CLI::App* app, const CLI::Error& error) {
    if (command->parsed()) print_guard();
    return CLI::FailureMessage::simple(app, error);
  });
  command->callback([options] {
    print_guard();
    fmt::print("{}", gtm::write_global_directory(*options));
  });
}

const Subcommands kGtmEnv(add);

}  // namespace
}  // namespace larch::cli
