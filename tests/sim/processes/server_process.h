#pragma once

#include <deque>
#include <memory>

#include "server/applier.h"
#include "server/catch_up.h"
#include "server/core.h"
#include "sim/memory_log.h"
#include "sim/processes/process.h"
#include "sim/setup.h"
#include "sim/watches/invariant_watch.h"
#include "sim/watches/log_watch.h"

namespace larch::sim {

// Of the release after this one, as the simulator plays it. Its rules are today's.
inline constexpr uint32_t kNextFormat = kNewestFormat + 1;

// A server's data folder.
struct Folder {
  MemoryLog log;
  state::MemoryStore store;
  bool damaged = false;  // The next start finds that it has to throw something away.
  bool store_is_flawed = false;
  std::optional<consensus::SnapshotPosition> roster;
  bool is_arbiters = false;
  uint32_t format = kBaseFormat;              // It is closed to earlier releases.
  std::optional<consensus::Parting> parting;  // For the next start.
  Term listed_for;                            // The latest promotion whose list of lost writes it has.
  std::optional<consensus::Listed> listed;
  std::map<Index, feed::Batch> changes;  // By their first entries, and only if writes may be lost.

  bool has_lost_store() { return roster && !store.bookmark().index && (log.start.index || is_arbiters); }
};

// The shipped server core, with simulated threads and disks around it.
class ServerProcess final : public Process, private server::Host {
 public:
  ServerProcess(Timeline& timeline, Network& network, ServerId id, const Setup& setup, LogWatch& watch);

  ServerId id() const { return id_; }
  std::string certificate() const override { return "server-" + std::to_string(id_.value); }
  void form(const consensus::Membership& founders);
  // A member, or about to be one, or not yet known to be removed: so it must come back after a fault.
  bool in_service() const { return in_service_; }
  void set_in_service(bool in_service) { in_service_ = in_service; }
  // For its next start. If the older release then refuses the folder, the operator puts the newer one back.
  void install_release(uint32_t newest_format) { installed_format_ = newest_format; }
  bool has_next_release() const { return installed_format_ == kNextFormat; }
  // It came, took over a name or had its folder swapped, after any confirmation that it took part in.
  bool has_new_folder() const { return has_new_folder_; }
  Folder& folder() { return folder_; }
  // While it is not running.
  void swap_folder(const Folder& folder);
  // As `larch verify` does, or a copy that fails.
  void find_flaw();
  // It has had a bad folder, or taken another process's place, and has not yet made up for that.
  bool owes_data();
  // Takes over the name of a process with the same id, which is left as it is.
  void replace(ServerProcess& forerunner);
  void stall_log(Duration span) { log_stalled_until_ = timeline().now() + span; }
  void stall_store(Duration span) { store_stalled_until_ = timeline().now() + span; }
  void set_feed_lag(server::FeedLag lag) { feed_lag_ = lag; }
  // As if their ranges held millions of deleted keys.
  void stall_scouts(Duration span) { scouts_stalled_until_ = timeline().now() + span; }
  // As if those that name a revocation were stuck behind other bytes on their connections.
  void withhold_revocations() { withholds_revocations_ = true; }
  // Each sync, and each turn of the applier, takes this much longer.
  void slow_disk(Duration delay) { disk_delay_ = delay; }
  void slow_syncs(Duration delay) { sync_delay_ = delay; }  // Those alone.
  void slow_bytes(Duration delay) { byte_delay_ = delay; }  // The applier takes so long over each.
  // Until its next start.
  void set_short_of_space(bool is_short) {
    if (running()) post([this, is_short] { raft_->set_short_of_space(is_short); });
  }
  uint64_t snapshots() const { return snapshots_; }
  // That deals with the folder as a start does, and says whether it has listed any writes.
  void list_by(std::function<bool(const consensus::Tail&)> list) { list_ = std::move(list); }
  void part_by(std::function<bool(const consensus::Parting&)> part) { part_ = std::move(part); }

  bool leads() const { return running() && raft_->is_leader(); }
  // While it is running.
  consensus::Raft& raft() { return *raft_; }
  server::Core& core() { return *core_; }
  state::Machine& machine() { return *machine_; }
  wire::Endpoint& endpoint() override { return *core_; }
  void send(wire::ConnectionId connection, const wire::Message& message) override;

 private:
  void on_start() override;
  void on_death() override;
  void on_power_loss() override;
  void after_event() override;

  void write_log(consensus::WriteBatch batch) override;
  void load_entries(const consensus::Load& load) override;
  void apply(std::vector<consensus::Entry> entries) override;
  void preview(server::Preview preview) override;
  void scout(server::Scouting scouting) override;
  void read(std::vector<server::ReadJobPtr> jobs) override;
  void fetch_snapshot(const consensus::FetchSnapshot& fetch) override;
  void raise_folder_format(uint32_t format) override;
  uint32_t folder_format() const override { return folder_.format; }
  server::FeedLag feed_lag() const override { return feed_lag_; }
  uint64_t draw_secret() override { return random().next(); }
  std::string seal(std::string_view bytes) override { return certificate() + ":" + std::string(bytes); }
  std::string sealer_of(std::string_view bytes, std::string_view seal) override {
    const size_t colon = seal.find(':');
    return std::string(seal.substr(colon + 1) == bytes ? seal.substr(0, colon) : "");
  }
  void stop(const std::string& why) override { timeline().fail("{} stops: {}", name(), why); }
  void give_up(const consensus::Parting& parting) override;
  bool has_listed(Term promotion) const override { return promotion && folder_.listed_for == promotion; }
  void run_admin(wire::ConnectionId connection, wire::AdminCall call) override;

  Duration work_time(Duration longest, Time stalled_until = {});
  void open_store();
  void finish_parting();
  void owe_what_was_promised(const ServerProcess& promiser);
  void write_to_disk(const consensus::WriteBatch& batch, size_t steps);
  void watch_sent(const wire::Message& message);
  void start_sync();
  void start_apply();
  void keep_roster();
  ServerProcess& server_at(ServerId id);
  bool gives_to(ServerProcess& taker);
  void catch_up(const std::shared_ptr<server::CatchUp>& progress, const Task& copy);
  void take_piece_of_log(server::CatchUp& progress, ServerProcess& source);
  void copy_store(ServerId from, Index at_least, bool is_last_pass);
  void install(const std::shared_ptr<state::MemoryStore>& copy);

  const ServerId id_;
  const Setup& setup_;
  LogWatch& watch_;

  bool in_service_ = false;
  bool has_new_folder_ = true;
  uint32_t installed_format_ = kNewestFormat;
  ServerProcess* forerunner_ = nullptr;
  ServerProcess* successor_ = nullptr;
  Folder folder_;
  std::optional<consensus::Witness> witness_;
  consensus::HeldForcing forcing_;
  std::optional<Index> owed_;  // What was committed when its folder went bad.
  Term owed_term_;  // It may have lost a vote in this term, which no witness covers if it was unverified.
  Time log_stalled_until_{};
  Time store_stalled_until_{};
  Time scouts_stalled_until_{};
  server::FeedLag feed_lag_;
  Duration disk_delay_{};
  Duration sync_delay_{};
  Duration byte_delay_{};
  bool withholds_revocations_ = false;
  uint64_t snapshots_ = 0;
  std::function<bool(const consensus::Parting&)> part_;
  std::function<bool(const consensus::Tail&)> list_;
  uint64_t early_grants_ = 0;

  std::unique_ptr<state::Machine> machine_;
  std::unique_ptr<server::Applier> applier_;
  std::unique_ptr<consensus::Raft> raft_;
  std::unique_ptr<server::Core> core_;
  std::deque<consensus::WriteBatch> unsynced_;
  std::vector<consensus::Entry> unapplied_;
  bool applying_ = false;
  InvariantWatch invariants_;
};

}  // namespace larch::sim
