#include "daemon/run_server.h"

#include <unistd.h>

#include <csignal>
#include <thread>

#include "admin/times.h"
#include "base/heap.h"
#include "base/log.h"
#include "base/random.h"
#include "base/threads/cores.h"
#include "config/memory.h"
#include "daemon/disk_host.h"
#include "daemon/machine_watch.h"
#include "launch/setup.h"
#include "metrics/exporter.h"
#include "net/network.h"
#include "net/spin_gate.h"
#include "recovery/lost_writes/lost_writes.h"
#include "state/clock_jump.h"
#include "storage/files/encrypted_disk.h"
#include "storage/files/sealed.h"
#include "storage/files/stop.h"
#include "storage/scrub/parity.h"
#include "storage/scrub/scrubber.h"
#include "wire/pause_guard.h"

namespace larch::server {
namespace {

constexpr Duration kStopPatience = 2s;
constexpr Duration kSpinAfterRequest = 10ms;  // Covers its commit.
constexpr Duration kStopCheckPeriod = 10ms;
constexpr Duration kAdvicePeriod = 5s;
constexpr Duration kLeaderCheck = 10ms;        // Less than it takes to join another history.
constexpr Duration kLeastWaitForNewCopy = 1s;  // It doubles, so that a bad link can't undo every try.
constexpr unsigned kMostDoublings = 5;

void collect(const Health& health, storage::DataFolder& folder, const storage::Scrubber& scrubber,
             metrics::Page& page) {
  const auto gauge = [&](std::string_view name, std::string_view help, uint64_t value) {
    page.gauge(name, help, static_cast<double>(value));
  };
  for (const Health::Figure& figure : health.figures()) {
    constexpr std::string_view kTotal = "_total";
    if (figure.name.ends_with(kTotal)) {
      page.counter(figure.name.substr(0, figure.name.size() - kTotal.size()), figure.help,
                   static_cast<double>(figure.value));
    } else {
      gauge(figure.name, figure.help, figure.value);
    }
  }
  for (const auto& [name, value] : folder.store()->counters()) gauge("store_" + name, "From RocksDB.", value);
  page.counter("stolen_seconds", "How long this virtual machine's host has kept its cores waiting.",
               seconds_in(stolen_time()));
  page.counter("blocks_mended", "Bad blocks of tables that were made again from their parity.",
               static_cast<double>(storage::blocks_mended()));
  page.counter("scrub_bytes", "Bytes of tables that the scrub has read.",
               static_cast<double>(scrubber.bytes_read()));
  page.counter("scrub_passes", "Times that the scrub has been through the store.",
               static_cast<double>(scrubber.passes()));
  storage::KeptLog& kept = folder.log().kept();
  gauge("kept_log_bytes", "Log that is kept for servers that are away. It gives way to data.", kept.bytes());
  gauge("kept_log_seconds", "How far back the kept log reaches.", kept.age() / 1s);
  page.counter("kept_log_damaged", "Files of the kept log that were dropped as damaged.",
               static_cast<double>(kept.rotten()));
  const storage::DiskSpace space = folder.store()->space();
  gauge("disk_free_bytes", "Free space under the data folder.", space.free);
  gauge("disk_reserve_bytes", "With less free space than this, the database may not grow.", space.reserve());
  gauge("disk_size_bytes", "Size of the data folder's file system.", space.capacity);
}

std::string trouble_in(const Health& health) {
  if (!health.raft.advice.empty()) return health.raft.advice;
  if (!health.raft.verified) return "this server has not yet caught up";
  return health.raft.leader ? "" : "there is no leader";
}

// A disk that fails now stops the server as it would later. Other errors, such as of permissions, are not
// its.
auto or_stop_for_the_disk(const auto& work) {
  try {
    return work();
  } catch (const std::system_error& error) {
    const int code = error.code().value();
    if (code == EIO || code == ENOSPC || code == EDQUOT) storage::stop_on_disk_error(error.what());
    throw;
  }
}

std::optional<storage::Path> make_folder_in_memory() {
  const storage::Path folder = fmt::format("/dev/shm/larch-witness-{}", ::geteuid());
  try {
    config::prepare_witness_folder(folder);
    if (storage::is_in_memory(folder)) return folder;
  } catch (const std::runtime_error& error) {
    log::warning("{}", error.what());
  }
  return std::nullopt;
}

storage::DataFolder open_data_folder(const config::Config& config, ServerId id) {
  if (config.require_encryption) storage::check_kernel_encrypts(config.server(id).data);
  const bool witness_is_on_disk = !storage::is_in_memory(config.witness);
  return {config.server(id).data,
          {config.cluster_id(), id},
          {.witness_folder = config.witness,
           .store = {.memory_bytes = memory_of(config, id), .page_cache = config.page_cache, .serves = true},
           .witness_is_on_disk = witness_is_on_disk,
           .folder_in_memory = witness_is_on_disk ? make_folder_in_memory() : std::nullopt}};
}

// Whoever has just started a server looks in its log first.
void log_why_there_is_no_leader(net::Loop& loop, const consensus::Raft& raft) {
  loop.every(kAdvicePeriod, [&raft, logged = std::make_shared<std::string>()] {
    const std::string advice = raft.leader() ? "" : raft.report(BootClock::now()).advice;
    if (std::exchange(*logged, advice) != advice && !advice.empty()) log::warning("{}", advice);
  });
}

// The promoted site may be lost before this server has a copy in place of the one that it set aside. Then the
// old one is the best that is left, and the operator must be able to promote it.
void fall_back_on_old_copy(net::Loop& loop, const storage::DataFolder& folder, const consensus::Raft& raft) {
  const std::optional<consensus::Parting> parting = folder.parting_of_old_copy();
  if (!parting) return;
  const Duration patience =
      kLeastWaitForNewCopy * (1U << std::min(folder.tries_of(*parting) - 1, kMostDoublings));
  loop.every(
      kLeaderCheck, [&, parting, patience, due = std::make_shared<Instant>(BootClock::now() + patience)] {
        const Instant now = BootClock::now();
        if (raft.last_index() >= parting->kept) *due = kNever;
        if (*due == kNever) return;
        if (raft.leader()) *due = now + patience;
        // A later promotion may have lost more of the old copy, which must then be listed.
        if (now < *due && raft.promotion() == parting->promotion) return;
        *due = kNever;
        if (!folder.parting_of_old_copy()) return;
        folder.take_back_old_copy();
        start_again("the promoted site is not heard, so this server takes back the copy that it set aside");
      });
}

void once_led(net::Loop& loop, const consensus::Raft& raft, const std::function<void()>& task) {
  if (raft.leader()) return task();
  loop.after(20ms, [&loop, &raft, task] { once_led(loop, raft, task); });
}

uint32_t percent_in(const char* variable) {
  const char* percent = ::secure_getenv(variable);
  return percent == nullptr ? 0 : static_cast<uint32_t>(std::strtoul(percent, nullptr, 10));
}

void record_jump_of_clock(storage::DataFolder& folder, std::vector<state::Act> unlogged) {
  unlogged.push_back({admin::wall_time(), fmt::format("server-{}", folder.server().value),
                      std::string(state::kActOfClockJump)});
  storage::write_sealed(folder.acts_file(), codec::encode(unlogged));
}

}  // namespace

void run_server(const config::Config& config, ServerId id) {
  const config::Server& self = config.server(id);
  const auto tls = std::make_shared<net::Tls>(config.server_tls(id));
  config::prepare_witness_folder(config.witness);
  net::raise_descriptor_limit();
  keep_trimming_heap();
  storage::DataFolder folder = or_stop_for_the_disk([&] { return open_data_folder(config, id); });
  or_stop_for_the_disk([&] { recovery::give_up_lost_writes(folder); });

  Options options{.wall_clock = admin::wall_time,
                  .certificate_ends = [tls] { return tls->expiry_in_seconds(); },
                  .machine = wire::Introduction::of_this_process().machine,
                  .forced_news_percent = percent_in("LARCH_FORCED_NEWS_PERCENT"),
                  .packet_budget = config.packet_budget,
                  .forced_relay_percent = percent_in("LARCH_FORCED_RELAY_PERCENT")};
  consensus::Options raft_options;
  // Off, since long transactions would be refused. Only for a short soak, whose caches must be full within
  // seconds, so that a leak stands out. See journal/soak.md.
  if (::secure_getenv("LARCH_SHRUNKEN_LIMITS") != nullptr) {
    options.write_window = 1 << 12;
    options.back_issue_bytes = 256 << 10;
    raft_options.memory_bytes = 256 << 10;
  }
  net::Loop loop({.spin = Spinner::kLong});
  const bool is_restless = std::getenv("LARCH_NETWORK_DRILL") != nullptr;
  net::Network network(
      loop, {.tls = tls, .cores = std::max<size_t>(usable_cores(), 1), .is_restless = is_restless});
  DiskHost host(loop, network, folder, options, tls);
  if (folder.witness().found_leap() && !folder.is_arbiters())
    or_stop_for_the_disk([&] { record_jump_of_clock(folder, host.kept_acts()); });
  consensus::Raft raft(id, raft_options, folder.take_recovered(), random_number(), folder.locked_at());
  std::jthread marking;  // The loop must not wait for the disk.
  once_led(loop, raft,
           [&, marks = launch::marks_of(config, id)] { marking = std::jthread(launch::mark_as_run, marks); });
  Core core(raft, network, host, options, host.resumed());
  host.serve(core);
  const MachineWatch machine_watch(loop, folder, raft);
  const storage::Scrubber scrubber(folder);
  wire::PauseGuard guard(core, [&](Instant now) { core.on_pause(now); });
  net::SpinGate gate(loop, guard, kSpinAfterRequest);
  network.serve(gate);
  network.listen_tcp(self.listen);

  const metrics::Exporter exporter(
      loop, self.metrics,
      {.collect =
           [&](metrics::Page& page) {
             collect(core.health(BootClock::now()), folder, scrubber, page);
             page.gauge("kept_changes_bytes", "Changes that are kept for the feed. They give way to data.",
                        static_cast<double>(host.kept_changes().bytes()));
             page.gauge("kept_changes_seconds", "How far back the feed's changes reach.",
                        seconds_in(host.kept_changes().age()));
             page.gauge(
                 "strain",
                 "Share of its time that the core thread works, or the busiest carrier if that is more.",
                 network.strain());
           },
       .trouble = [&] { return trouble_in(core.health(BootClock::now())); },
       .tls = tls});

  loop.on_signals({SIGINT, SIGTERM}, [&] {
    log::info("stopping");
    core.announce_stop();
    // A server that has just handed over stays until its successor is elected, as its vote may be needed.
    const bool led = raft.is_leader();
    const Instant now = BootClock::now();
    const Instant deadline = now + kStopPatience;
    if (core.leads()) core.transfer_leadership(now);
    loop.every(kStopCheckPeriod, [&, led, deadline] {
      if (core.leads()) core.transfer_leadership(BootClock::now());
      if (!led || (raft.leader() && !raft.is_leader()) || BootClock::now() > deadline) loop.stop();
    });
  });
  log_why_there_is_no_leader(loop, raft);
  fall_back_on_old_copy(loop, folder, raft);
  log::info("server {} is listening on {}", id.value, self.listen);
  loop.run();
}

}  // namespace larch::server
