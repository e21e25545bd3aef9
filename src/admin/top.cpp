#include "admin/top.h"

#include <fmt/core.h>

#include "admin/busiest.h"
#include "admin/listings.h"
#include "admin/table.h"

namespace larch::admin {
namespace {

constexpr size_t kLocksShown = 10;
constexpr size_t kBusiestShown = 8;

uint64_t counter(const ServerStatus* server, const std::string& name) {
  return server != nullptr && server->counters.contains(name) ? server->counters.at(name) : 0;
}

// Over all servers, since the leader may have changed. One that has restarted or was away adds nothing.
uint64_t growth(const ClusterStatus& before, const ClusterStatus& after, const std::string& name) {
  uint64_t sum = 0;
  for (const ServerStatus& server : after.servers) {
    const ServerStatus* earlier = before.find(server.id);
    if (earlier == nullptr || !earlier->reachable) continue;
    sum += counter(&server, name) - std::min(counter(&server, name), counter(earlier, name));
  }
  return sum;
}

}  // namespace

Top::Top(Client& client)
    : client_(client), previous_(summarize(client.survey())), previous_time_(BootClock::now()) {}

std::string Top::next_screen() {
  const ClusterStatus status = summarize(client_.survey());
  const Instant now = BootClock::now();
  std::string screen = status.to_text();
  if (status.leader) {
    screen += '\n' + format_load(status, now - previous_time_) + '\n';
    std::vector<ServerId> reachable;
    for (const ServerStatus& server : status.servers) {
      if (server.reachable) reachable.push_back(server.id);
    }
    Busiest busiest = fetch_busiest(client_, reachable);
    screen += format_waits(busiest.waits) + '\n';
    screen += format_busiest(client_, status.leader, std::move(busiest), kBusiestShown);
    screen += format_oldest_locks(client_, status.leader, kLocksShown);
  }
  previous_ = status;
  previous_time_ = now;
  return screen;
}

std::string Top::format_load(const ClusterStatus& status, Duration elapsed) const {
  const auto grown = [&](const char* name) { return static_cast<double>(growth(previous_, status, name)); };
  const auto rate = [&](const char* name) {
    return fmt::format("{:.0f}", grown(name) / seconds_in(elapsed));
  };
  const auto level = [&](const char* name) {
    return std::to_string(counter(status.find(status.leader), name));
  };
  const double all_reads = grown("cache_hits_total") + grown("reads_total");
  const std::string hits =
      all_reads > 0 ? fmt::format("{:.1f}%", 100 * grown("cache_hits_total") / all_reads) : "-";
  const double entries = grown("entries_applied_total");
  const std::string commit =
      entries > 0 ? fmt::format("{:.2f} ms", grown("entry_wait_us_total") / entries / 1000) : "-";
  return format_table({
      {"cached reads/s", rate("cache_hits_total"), "agents", level("agents"), "waiting for a lock",
       level("lock_waits")},
      {"server reads/s", rate("reads_total"), "sessions", level("sessions"), "writes held back",
       level("held_requests")},
      {"writes and locks/s", rate("requests_total"), "locks", level("locks"), "reads in progress",
       level("reads_in_progress")},
      {"refusals/s", rate("refusals_total"), "cache hits", hits, "mean wait to commit", commit},
  });
}

}  // namespace larch::admin
