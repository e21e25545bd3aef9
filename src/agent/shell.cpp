#include "agent/shell.h"

#include <csignal>
#include <random>

#include "agent/core.h"
#include "base/log.h"
#include "net/network.h"

namespace larch::agent {

void run(const config::Config& config) {
  net::Loop loop;
  const auto tls = std::make_shared<net::Tls>(config.agent_tls());
  net::Network network(loop, {.tls = tls});
  Core core(network, {.servers = config.addresses(), .seed = std::random_device()()});
  network.serve(core);
  network.listen_unix({.path = config.agent.socket, .mode = config.agent.socket_mode});
  loop.on_signals({SIGINT, SIGTERM}, [&] {
    core.shut_down(BootClock::now());
    loop.stop();
  });
  log::info("the agent is listening on {}", config.agent.socket.string());
  loop.run();
}

}  // namespace larch::agent
