#include <fmt/core.h>
#include <unistd.h>

#include "base/file.h"
#include "cli/archive_options.h"
#include "cli/rights_options.h"
#include "cli/size_option.h"
#include "cli/subcommand.h"
#include "launch/certificates.h"
#include "launch/local_cluster.h"
#include "net/sockets.h"

namespace larch::cli {
namespace {

constexpr uint16_t kDefaultPortOfClone = 7600;
constexpr uint64_t kDefaultMemoryOfClone = 512 << 20;  // A server may be running beside it.

struct CloneArguments : ArchiveOptions {
  // The fewest stores with which a cluster runs.
  launch::LocalCluster local{
      .arbiter = true, .first_port = kDefaultPortOfClone, .memory_bytes = kDefaultMemoryOfClone};
  std::vector<std::string> writable;
  std::filesystem::path socket;
};

std::string rights_of(std::vector<std::string> writable) {
  if (std::ranges::count(writable, "all") > 0) return "";
  writable.emplace_back("%LarchJob");
  return Rights::parse("read all; write " + RightsOptions::list_of(std::move(writable)))->text();
}

// Returns what it is a copy of.
std::string form_clone(const CloneArguments& arguments, const config::Config& config) {
  if (!storage::DataFolder::is_one(arguments.folder)) {
    const recovery::Point point = arguments.point();
    print(recovery::clone_backup(arguments.archive(), point, config));
    return describe(point);
  }
  if (arguments.moment || arguments.number != 0 || !arguments.cluster.empty())
    throw std::runtime_error(
        "a server's folder has only its latest state; for an earlier one, name the backups");
  const recovery::ClonedServer cloned = recovery::clone_server(arguments.folder, config);
  print(cloned.rights);
  for (const std::string& reference : cloned.unconfirmed) fmt::print(stderr, "unconfirmed: {}\n", reference);
  return fmt::format(
      "server {} of cluster {} through entry {}, made at {}{}", cloned.source.server.value,
      cloned.source.cluster, cloned.last.value,
      cloned.time ? admin::format_time(*cloned.time) : "an unknown time",
      cloned.unconfirmed.empty()
          ? ""
          : fmt::format(". It has changes to {}{} nodes that the server didn't know to be committed",
                        cloned.unconfirmed.size() == recovery::ClonedServer::kMostNamed ? "at least " : "",
                        cloned.unconfirmed.size()));
}

void clone(const CloneArguments& arguments) {
  const std::string rights = rights_of(arguments.writable);
  launch::form_local_cluster(arguments.local, [&](const config::Config& config) {
    launch::check_ports_are_free(config);
    if (!arguments.socket.empty()) {
      if (net::is_served(arguments.socket))
        throw std::runtime_error(arguments.socket.string() + " is another agent's; a clone needs its own");
      create_symlink(absolute(arguments.socket), arguments.local.folder / launch::kLinkToSocket);
    }
    launch::make_certificates(config, {.machines = {"clone"}, .rights = rights});
    rename(config.certificates / "agent-clone.pem", config.certificates / "agent.pem");
    replace_file(arguments.local.folder / launch::kNoteOfClone,
                 fmt::format("This is a clone of {}.\nNothing that is written here reaches the real cluster. "
                             "Programs may: {}\n",
                             form_clone(arguments, config),
                             rights.empty() ? "do everything" : printable(Rights::of(rights))));
  });
  // A cluster is started before any thread is.
  std::fflush(stdout);
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  ::execl(program.c_str(), program.c_str(), "up", "--dir", arguments.local.folder.c_str(), nullptr);
  throw std::system_error(errno, std::generic_category(), "the clone is made, but `larch up` can't start");
}

const Subcommands kClone([](CLI::App& larch) {
  auto arguments = std::make_shared<CloneArguments>();
  CLI::App& command = *larch.add_subcommand(
      "clone", "Run a separate copy of the database on this machine, until interrupted");
  command
      .add_option("--from", arguments->folder,
                  "A server's data folder, running or not, or a folder of backups")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""))
      ->required();
  command
      .add_option("--dir", arguments->local.folder, "An empty folder for it, on that server's file system")
      ->type_name("DIR")
      ->check(kNotEmpty)
      ->required();
  command
      .add_option("--write", arguments->writable,
                  "Programs may write and lock this subtree, or `all`; may be repeated")
      ->type_name("REF")
      ->allow_extra_args(false);
  command.add_option("--socket", arguments->socket, "Where programs connect; DIR/agent-1.sock by default")
      ->type_name("FILE");
  arguments->add_choices(command);
  arguments->add_moment(command);
  command.add_option("--port", arguments->local.first_port, "The first of three ports; 7600 by default")
      ->check(CLI::Range(1, 65535));
  add_size(command, "--memory", arguments->local.memory_bytes,
           "For each of its two stores; 512MiB by default");
  command.footer("Prints how old it is, and then `ready`. To start it again, run `larch up --dir DIR`.");
  command.callback([arguments] { clone(*arguments); });
});

}  // namespace
}  // namespace larch::cli
