#include "agent/run_agent.h"

#include <csignal>

#include "agent/core.h"
#include "agent/probate.h"
#include "base/log.h"
#include "base/random.h"
#include "base/users.h"
#include "gateway/omi/port/listener.h"
#include "metrics/exporter.h"
#include "net/network.h"
#include "net/spin_gate.h"
#include "wire/pause_guard.h"

namespace larch::agent {
namespace {

std::unique_ptr<omi::Listener> serve_omi(const config::Agent& agent) {
  if (!agent.omi_port) return nullptr;
  return std::make_unique<omi::Listener>(omi::PortSettings{*agent.omi_port, agent.socket, agent.databases});
}

metrics::Source metrics_of(const Counters& counters, const usage::Waits& waits, size_t chart_roots,
                           std::shared_ptr<net::Tls> tls) {
  const auto collect = [&counters, &waits, chart_roots](metrics::Page& page) {
    page.gauge("audited_subtrees", "Subtrees whose charts' readers are noted.",
               static_cast<double>(chart_roots));
    for (const usage::WaitKind& kind : usage::kWaitKinds)
      page.histogram(kind.metric, kind.help, waits.of(kind.wait));
    for (const Metric& total : kTotals) {
      page.counter(total.name, total.help, static_cast<double>(counters.*total.value));
    }
    std::vector<metrics::Page::Sample> runs;
    for (const auto& [outcome, cause, global, tries] : counters.runs.counts)
      runs.push_back(
          {{{"outcome", outcome}, {"cause", cause}, {"global", global}}, static_cast<double>(tries)});
    page.counters("run_tries", "Tries of M processes' runs, by how they ended.", runs);
    for (const Metric& gauge : kGauges) {
      page.gauge(gauge.name, gauge.help, static_cast<double>(counters.*gauge.value));
    }
  };
  return {collect, [&counters] { return counters.attached != 0 ? "" : "not attached to a leader"; },
          std::move(tls)};
}

}  // namespace

void run(const config::Config& config) {
  net::Loop loop({.spin = Spinner::kLong});
  const auto tls = std::make_shared<net::Tls>(config.agent_tls());
  net::Network network(loop, {.tls = tls});
  const auto [table, descriptor] = cache::LeaseTable::shared(config.agent.cache_bytes);
  Core core(network, {.servers = config.addresses_for_agents(),
                      .seed = random_number(),
                      .cache_bytes = config.agent.cache_bytes,
                      .table = table,
                      .clients_spin = loop.may_spin(),
                      .cluster = config.cluster_id(),
                      .introduction = wire::Introduction::of_this_process(),
                      .charts = config.audit.charts,
                      .name_of_user = name_of_user});
  wire::PauseGuard guard(core, [&](Instant now) { core.on_pause(now); });
  net::SpinGate gate(loop, guard, Spinner::kLong);
  network.serve(gate);
  const Probate probate(config.agent.socket, config.agent.socket_mode);
  network.listen_unix({config.agent.socket, config.agent.socket_mode, descriptor.get()});
  const auto port = serve_omi(config.agent);
  const metrics::Exporter exporter(
      loop, config.agent.metrics,
      metrics_of(core.counters(), core.ledger().waits(), config.audit.charts.size(), tls));
  const auto note_expiry = [&] { core.ledger().set_certificate_end(tls->expiry_in_seconds()); };
  note_expiry();
  loop.every(usage::kReportPeriod, note_expiry);
  loop.on_signals({SIGINT, SIGTERM}, [&] {
    core.shut_down(BootClock::now());
    loop.stop();
  });
  log::info("the agent is listening on {}", config.agent.socket.string());
  loop.run();
}

}  // namespace larch::agent
