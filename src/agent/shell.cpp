#include "agent/shell.h"

#include <csignal>
#include <random>

#include "agent/core.h"
#include "agent/gateway/listeners.h"
#include "agent/gnp/translator.h"
#include "agent/omi/translator.h"
#include "base/log.h"
#include "net/network.h"

namespace larch::agent {
namespace {

std::unique_ptr<gateway::Listeners> start_gateways(const config::Agent& agent) {
  std::vector<gateway::Service> services;
  if (agent.gnp_port) services.push_back({"GNP", *agent.gnp_port, gnp::make_translator});
  if (agent.omi_port) services.push_back({"OMI", *agent.omi_port, omi::make_translator});
  if (services.empty()) return nullptr;
  return std::make_unique<gateway::Listeners>(services, ClientOptions{.agents = {agent.socket}});
}

}  // namespace

void run(const config::Config& config) {
  net::Loop loop;
  const auto tls = std::make_shared<net::Tls>(config.agent_tls());
  net::Network network(loop, {.tls = tls});
  Core core(network, {.servers = config.addresses(), .seed = std::random_device()()});
  network.serve(core);
  network.listen_unix({.path = config.agent.socket, .mode = config.agent.socket_mode});
  const auto gateways = start_gateways(config.agent);
  loop.on_signals({SIGINT, SIGTERM}, [&] {
    core.shut_down(BootClock::now());
    loop.stop();
  });
  log::info("the agent is listening on {}", config.agent.socket.string());
  loop.run();
}

}  // namespace larch::agent
