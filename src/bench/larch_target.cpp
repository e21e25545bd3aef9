#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "bench/target.h"

namespace larch::bench {
namespace {

// Far beyond any failover or lease, so that only a cluster that is gone ends a run.
constexpr Duration kPatience = 60s;

class LarchConnection : public Connection {
 public:
  LarchConnection(net::Loop& loop, ClientOptions options) : client_(loop, std::move(options)) {}
  std::unique_ptr<AsyncSession> open() override { return client_.open({.give_up_after = kPatience}); }

 private:
  AsyncClient client_;
};

class LarchTarget : public Target {
 public:
  LarchTarget(std::vector<std::string> agents, bool local_cache)
      : agents_(std::move(agents)), local_cache_(local_cache) {}

  // Each agent stands for a machine, so a client has no other to turn to.
  std::unique_ptr<Connection> connect(net::Loop& loop, int number) override {
    ClientOptions options{.agents = {agents_[number % agents_.size()]}};
    if (!local_cache_) options.cache_bytes = 0;
    return std::make_unique<LarchConnection>(loop, std::move(options));
  }
  int entry_points() const override { return static_cast<int>(agents_.size()); }
  bool has_whole_tree() const override { return true; }

 private:
  std::vector<std::string> agents_;
  bool local_cache_;
};

}  // namespace

std::unique_ptr<Target> larch_target(std::vector<std::string> agents, bool local_cache) {
  if (agents.empty()) throw std::runtime_error("no agent is named: give --dir, --agent or LARCH_AGENT");
  for (const std::string& agent : agents) {
    if (!std::filesystem::is_socket(agent)) {
      throw std::runtime_error(fmt::format("there is no agent's socket at {}", agent));
    }
  }
  return std::make_unique<LarchTarget>(std::move(agents), local_cache);
}

std::vector<std::string> agents_in(const std::string& folder) {
  std::ifstream file(folder + "/cluster.json");
  if (!file) throw std::runtime_error(fmt::format("{} has no cluster.json: run `larch up` there", folder));
  const auto cluster = nlohmann::json::parse(file);
  std::vector<std::string> sockets;
  for (const auto& agent : cluster.at("agents")) sockets.push_back(agent.at("socket"));
  return sockets;
}

}  // namespace larch::bench
