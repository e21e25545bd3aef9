#include <fmt/core.h>

#include <cstdio>

#include "cli/subcommand.h"
#include "client/async_client.h"
#include "gtm/setup/directory.h"
#include "tree/number.h"
#include "tree/zwr.h"

namespace larch::cli {
namespace {

void print_guard() {
  fmt::print("{}", gtm::kShellGuard);
  (void)std::fflush(stdout);
}

void add_gtm_env(CLI::App& larch) {
  CLI::App* command = larch.add_subcommand(
      "gtm-env", "Write a GT.M global directory that uses Larch, and print the environment for it");
  const auto options = std::make_shared<gtm::DirectoryOptions>();
  gtm::Settings& settings = options->settings;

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

  // The login scripts of 0.8.0 pass these, and a refusal would lock every user out. They do nothing.
  command->add_option("--local,--local-mib")->take_all()->group("");
  command->add_flag("--no-local")->group("");
  command
      ->add_option("--database", settings.databases,
                   "Other files that mean Larch, in a directory of your own")
      ->type_name("NAMES")
      ->delimiter(',')
      ->allow_extra_args(false);
  command->add_flag("--restart-all", settings.restart_all,
                    "Take a TSTART with no list of variables for TSTART *, so that it can restart");
  command->add_flag("--reopen", settings.reopens,
                    "Let a process that holds no lock go on after a cut of up to 15 minutes");
  command->add_flag("!--no-runs", settings.runs, "Await each call, in place of going on to the next output");
  command
      ->add_option("--label", settings.label, "The local variable that names a process's user, such as DUZ")
      ->type_name("NAME")
      ->check([](const std::string& name) {
        const bool is_name = !name.empty() && name.size() <= kMaxNameLength && Scanner(name).word() == name &&
                             !is_digit(name.front());
        return is_name ? "" : "it takes the name of a local variable, with no subscripts";
      });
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

const Subcommands kGtmEnv(add_gtm_env);

}  // namespace
}  // namespace larch::cli
