// peer-bench: the workloads of `larch bench`, run on another system.
#include <csignal>
#include <map>

#include "bench/commands.h"
#include "driver.h"

namespace larch::peers {
namespace {

using DriverMaker = std::unique_ptr<Driver> (*)(net::Loop&, const Site&);

const std::map<std::string, DriverMaker>& drivers() {
  static const std::map<std::string, DriverMaker> kDrivers = {{"zookeeper", zookeeper_driver},
                                                              {"postgres", postgres_driver},
                                                              {"etcd", etcd_driver},
                                                              {"valkey", valkey_driver}};
  return kDrivers;
}

struct PeerTarget : bench::Target {
  std::string peer;
  Site site;

  std::unique_ptr<bench::Connection> connect(net::Loop& loop, int number) override {
    site.thread = number;
    return drivers().at(peer)(loop, site);
  }
  int entry_points() const override { return 1; }
  bool has_whole_tree() const override { return false; }
};

bench::TargetMaker add_peer_options(CLI::App& command) {
  const auto target = std::make_shared<PeerTarget>();
  command.add_option("--peer", target->peer, "Which system")->required()->check(CLI::IsMember(drivers()));
  command.add_option("--ports", target->site.ports, "On loopback, the leader's first")
      ->required()
      ->delimiter(',');
  command.add_option("--links", target->site.links, "Connections of each thread")->check(CLI::Range(1, 1024));
  return [target] { return std::make_unique<PeerTarget>(*target); };
}

}  // namespace
}  // namespace larch::peers

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    CLI::App app("Run Larch's workloads on a peer that holds no other data.", "peer-bench");
    larch::bench::add_commands(*app.require_subcommand(1), larch::peers::add_peer_options);
    CLI11_PARSE(app, argc, argv)
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "peer-bench: %s\n", error.what());
    return 1;
  }
}
