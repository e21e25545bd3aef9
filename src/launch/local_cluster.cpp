#include "launch/local_cluster.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/un.h>

#include <csignal>
#include <list>
#include <nlohmann/json.hpp>

#include "admin/status.h"
#include "base/file.h"
#include "base/log.h"
#include "launch/certificates.h"
#include "launch/child.h"
#include "launch/setup.h"
#include "net/address.h"
#include "net/sockets.h"
#include "storage/files/stop.h"

namespace larch::launch {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kDefaultServers = 3;
constexpr unsigned kDefaultServersAtThreeSites = 5;
constexpr uint16_t kDefaultPort = 7400;
// Once there is a leader. A server that is being rebuilt may take far longer.
constexpr Duration kWaitForFollowers = 5s;
constexpr Duration kReportPeriod = 15s;

fs::path config_file(const LocalCluster& cluster, unsigned agent = 0) {
  return cluster.folder / (agent == 0 ? "larch.toml" : fmt::format("agent-{}.toml", agent + 1));
}

std::optional<uint16_t> port_after(std::optional<uint16_t> first, size_t count) {
  if (!first) return std::nullopt;
  if (*first + count > UINT16_MAX) throw std::runtime_error("the ports would run past 65535");
  return *first + count;
}

std::string loopback(std::optional<uint16_t> port) { return port ? fmt::format("127.0.0.1:{}", *port) : ""; }

std::vector<consensus::Place> places_in(const LocalCluster& cluster) {
  using consensus::Role;
  const bool has_three_sites = cluster.standby && cluster.arbiter;
  const size_t votes =
      cluster.servers.value_or(has_three_sites ? kDefaultServersAtThreeSites : kDefaultServers);
  std::vector<consensus::Place> places(votes);
  if (has_three_sites) {
    for (size_t index = votes / 2; index < votes; ++index) places[index].site = "standby";
    places.back().site = "third";
  } else if (cluster.standby) {
    places.resize(2 * votes, {Role::replica, "standby"});
    places.push_back({Role::tiebreaker, "third"});
  }
  if (cluster.arbiter) places.back().role = Role::arbiter;
  return places;
}

config::Config new_config(const LocalCluster& cluster) {
  config::Config config{.certificates = cluster.folder / "certs",
                        .witness = config::default_witness_folder()};
  for (const consensus::Place& place : places_in(cluster)) {
    const size_t count = config.servers.size();
    config.servers.push_back(
        {.id = ServerId{count + 1},
         .address = loopback(port_after(cluster.first_port.value_or(kDefaultPort), count)),
         .data = cluster.folder / fmt::format("server-{}", count + 1),
         .place = place});
  }
  return config;
}

config::Config kept_config(const LocalCluster& cluster) {
  config::Config config = config::load(config_file(cluster));
  const auto count = [&](auto test) -> size_t {
    return std::ranges::count_if(config.servers, test, &config::Server::place);
  };
  const size_t votes = count([](const auto& place) { return has_vote(place.role); });
  if (cluster.servers.value_or(votes) != votes)
    throw std::runtime_error(fmt::format("{} holds a cluster of {} servers", cluster.folder.string(), votes));
  if (cluster.standby && count([](const auto& place) { return place.site != consensus::kMainSite; }) == 0)
    throw std::runtime_error(cluster.folder.string() + " holds a cluster without a standby");
  if (cluster.arbiter && count([](const auto& place) { return place.role == consensus::Role::arbiter; }) == 0)
    throw std::runtime_error(cluster.folder.string() + " holds a cluster without an arbiter");
  const uint16_t port = net::parse_address(config.servers.front().address).port;
  if (cluster.first_port.value_or(port) != port) {
    log::warning("this cluster keeps the ports that it was formed with, from {}", port);
  }
  return config;
}

fs::path socket_path(const LocalCluster& cluster, unsigned agent) {
  if (const fs::path link = cluster.folder / kLinkToSocket; agent == 0 && is_symlink(link))
    return read_symlink(link);
  fs::path path = cluster.folder / fmt::format("agent-{}.sock", agent + 1);
  if (path.native().size() < sizeof(sockaddr_un::sun_path)) return path;
  const fs::path short_folder = config::default_witness_folder();
  config::prepare_witness_folder(short_folder);
  return short_folder / fmt::format("{:x}.sock", hash_value(path));
}

config::Config plan(const LocalCluster& cluster, unsigned agent = 0) {
  config::Config config = exists(config_file(cluster)) ? kept_config(cluster) : new_config(cluster);
  config.memory_bytes = cluster.memory_bytes.value_or(config.memory_bytes);
  config.page_cache = cluster.page_cache.value_or(config.page_cache);
  config.packet_budget = cluster.packet_budget.value_or(config.packet_budget);
  if (cluster.witness) config.witness = absolute(*cluster.witness);
  size_t exporters = 0;
  for (config::Server& server : config.servers) {
    server.metrics = loopback(port_after(cluster.metrics_port, exporters++));
  }
  config.agent.socket = socket_path(cluster, agent);
  config.agent.cache_bytes = cluster.cache_bytes.value_or(config.agent.cache_bytes);
  config.agent.omi_port = port_after(cluster.omi_port, agent);
  config.agent.databases = cluster.databases;
  config.agent.metrics = loopback(port_after(cluster.metrics_port, exporters + agent));
  return config;
}

// With relative paths, so that a copy of the folder uses its own data.
std::string checked_toml(config::Config config, const fs::path& file) {
  config.certificates = config.certificates.lexically_proximate(file.parent_path());
  for (config::Server& server : config.servers)
    server.data = server.data.lexically_proximate(file.parent_path());
  std::string text = config::to_toml(config);
  config::parse(text, file);
  return text;
}

// The configuration is written last, so its presence means that the servers were formed.
config::Config set_up(const LocalCluster& cluster, bool form) {
  config::Config config = plan(cluster);
  const std::string text = checked_toml(config, config_file(cluster));
  make_certificates(config);
  if (form) {
    // A port is for good once the cluster is formed, so each must be free now.
    check_ports_are_free(config);
    for (const config::Server& server : config.servers) form_server(config, server.id);
  }
  replace_file(config_file(cluster), text);
  return config;
}

net::Descriptor claim(const fs::path& folder) {
  net::Descriptor lock(open(folder.c_str(), O_RDONLY | O_CLOEXEC));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error("another `larch up` is using " + folder.string());
  }
  return lock;
}

class Supervisor {
 public:
  Supervisor() {
    sigemptyset(&signals_);
    for (const int signal : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&signals_, signal);
    sigprocmask(SIG_BLOCK, &signals_, nullptr);
  }
  ~Supervisor() {
    for (Child& child : children_) child.ask_to_stop();
  }

  void start(const LocalCluster& cluster, const config::Config& config) {
    nlohmann::json manifest = {{"servers", nlohmann::json::array()}, {"agents", nlohmann::json::array()}};
    const bool is_plain = std::ranges::all_of(config.servers, [](const config::Server& server) {
      return server.place.role == consensus::Role::voter && server.place.site == consensus::kMainSite;
    });
    for (const config::Server& server : config.servers) {
      const Child& child =
          spawn(cluster, config::certificate_name(server.id),
                {"server", "--config", config_file(cluster), "--id", std::to_string(server.id.value)});
      nlohmann::json record = {
          {"id", server.id.value}, {"pid", child.pid()}, {"argv", child.argv()}, {"data", server.data}};
      if (!is_plain) record.update({{"site", server.place.site}, {"role", name_of(server.place.role)}});
      manifest["servers"].push_back(std::move(record));
    }
    for (unsigned agent = 0; agent < cluster.agents; ++agent) {
      const fs::path file = config_file(cluster, agent);
      if (agent > 0) replace_file(file, checked_toml(plan(cluster, agent), file));
      const Child& child = spawn(cluster, fmt::format("agent-{}", agent + 1), {"agent", "--config", file});
      sockets_.push_back(socket_path(cluster, agent));
      manifest["agents"].push_back(
          {{"pid", child.pid()}, {"argv", child.argv()}, {"socket", sockets_.back()}});
    }
    replace_file(cluster.folder / "cluster.json", manifest.dump(2) + '\n');
  }

  // False if told to stop first.
  bool await_ready(const config::Config& config) {
    admin::Client client(config);
    Instant next_report = BootClock::now() + kReportPeriod;
    Instant led_since = kNever;
    while (!told_to_stop(20ms)) {
      const admin::ClusterStatus status = admin::summarize(client.survey());
      for (Child& child : children_) {
        if (const auto ending = child.take_ending()) throw std::runtime_error(*ending);
      }
      const Instant now = BootClock::now();
      if (now >= next_report) {
        log::warning("not ready yet:\n{}", status.to_text());
        next_report = now + kReportPeriod;
      }
      if (!status.leader) continue;
      led_since = std::min(led_since, now);
      const bool lacks_member = std::ranges::any_of(status.servers, [](const admin::ServerStatus& server) {
        return server.voter.has_value() && !server.sound;
      });
      if (lacks_member && now - led_since < kWaitForFollowers) continue;
      if (std::ranges::all_of(sockets_, net::is_served)) return true;
    }
    return false;
  }

  void await_stop() {
    while (!told_to_stop(1h)) {
      for (Child& child : children_) {
        if (const auto ending = child.take_ending()) log::warning("{}", *ending);
      }
    }
  }

 private:
  const Child& spawn(const LocalCluster& cluster, const std::string& name, std::vector<std::string> argv) {
    argv.insert(argv.begin(), fs::read_symlink("/proc/self/exe"));
    return children_.emplace_back(name, std::move(argv), cluster.folder / (name + ".log"));
  }

  // Also returns early when a child ends.
  bool told_to_stop(Duration wait) {
    const timespec timeout{wait / 1s, (wait % 1s).count()};
    const int signal = sigtimedwait(&signals_, nullptr, &timeout);
    return signal == SIGINT || signal == SIGTERM;
  }

  sigset_t signals_{};
  std::list<Child> children_;
  std::vector<std::string> sockets_;
};

LocalCluster with_real_folder(LocalCluster cluster) {
  create_directories(cluster.folder);
  cluster.folder = canonical(cluster.folder);
  return cluster;
}

}  // namespace

// A folder with a configuration but no data would start as a cluster of empty servers, so a failure leaves
// none.
void form_local_cluster(const LocalCluster& cluster, const std::function<void(const config::Config&)>& form) {
  if (exists(cluster.folder) &&
      !std::ranges::all_of(fs::directory_iterator(cluster.folder), is_mark_of_a_run))
    throw std::runtime_error(cluster.folder.string() + " is not empty; this forms a new cluster");
  storage::delete_at_a_stop(cluster.folder);
  try {
    form(set_up(with_real_folder(cluster), /*form=*/false));
  } catch (const std::exception&) {
    std::error_code ignored;
    remove_all(canonical(cluster.folder, ignored), ignored);
    throw;
  }
}

void check_ports_are_free(const config::Config& config) {
  asio::io_context context;
  try {
    for (const config::Server& server : config.servers) net::bind_tcp(context, server.address);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}; choose others with --port", error.what()));
  }
}

void run_local_cluster(LocalCluster cluster) {
  cluster = with_real_folder(cluster);
  const net::Descriptor lock = claim(cluster.folder);
  Supervisor supervisor;
  const config::Config config = set_up(cluster, /*form=*/!exists(config_file(cluster)));
  if (const fs::path note = cluster.folder / kNoteOfClone; exists(note))
    std::fputs(read_file(note).c_str(), stderr);
  supervisor.start(cluster, config);
  if (!supervisor.await_ready(config)) return;
  if (cluster.agents > 0) log::info("clients connect with LARCH_AGENT={}", config.agent.socket.string());
  std::puts("ready");
  std::fflush(stdout);
  supervisor.await_stop();
}

}  // namespace larch::launch
