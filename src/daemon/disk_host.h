#pragma once

#include <deque>
#include <map>
#include <memory>
#include <stop_token>
#include <variant>

#include "base/random.h"
#include "base/threads/cores.h"
#include "base/threads/workers.h"
#include "config/config.h"
#include "daemon/change_service.h"
#include "daemon/commit_size.h"
#include "daemon/warmers.h"
#include "net/loop.h"
#include "net/tls/seal.h"
#include "recovery/copy/fetch.h"
#include "recovery/copy/file_service.h"
#include "server/core.h"
#include "storage/data_folder.h"
#include "storage/write_behind.h"

namespace larch::server {

// Does a Core's slow work on threads of its own, and posts each result back to the loop.
class DiskHost final : public Host, private net::Loop::Poller {
 public:
  DiskHost(net::Loop& loop, wire::Transport& transport, storage::DataFolder& folder, const Options& options,
           std::shared_ptr<net::Tls> tls);
  ~DiskHost() override;

  // Both come before the loop runs.
  Resumed resumed() const;
  void serve(Core& core) { core_ = &core; }
  const feed::Files& kept_changes() const { return changes_.files(); }

  void write_log(consensus::WriteBatch batch) override;
  void load_entries(const consensus::Load& load) override;
  void apply(std::vector<consensus::Entry> entries) override;
  void preview(Preview preview) override;
  void scout(Scouting scouting) override { scoutings_.push_back(std::move(scouting)); }
  void warm(std::vector<state::Touch>&& touches) override;
  bool reads_disk(Instant now) const override;
  Duration wait_for_disk(Instant now) const override;
  Duration time_computed() const override { return processor_time_of_thread(); }
  void read(std::vector<ReadJobPtr> jobs) override;
  void fetch_snapshot(const consensus::FetchSnapshot& fetch) override;
  void run_admin(wire::ConnectionId connection, wire::AdminCall call) override;
  void read_changes(wire::ConnectionId connection, const wire::WantChanges& wish) override {
    changes_.serve(connection, wish);
  }
  FeedLag feed_lag() const override { return changes_.lag(); }
  void abandon_admin(wire::ConnectionId connection) override;
  void keep_acts(const std::vector<state::Act>& unlogged) override;
  std::vector<state::Act> kept_acts() const override;
  void keep_revocations(const std::set<std::string>& certificates) override;
  std::set<std::string> kept_revocations() const override;
  void keep_rights(const wire::RightsInForce& rights) override;
  wire::RightsInForce kept_rights() const override;
  void raise_folder_format(uint32_t format) override {
    act_keeper_.submit([this, format] { folder_.make_way_for(format); });
  }
  uint32_t folder_format() const override { return folder_.format(); }
  uint64_t draw_secret() override { return random_number(); }
  std::string seal(std::string_view bytes) override { return net::seal(*tls_, bytes); }
  std::string sealer_of(std::string_view bytes, std::string_view seal) override {
    return net::sealer_of(*tls_, bytes, seal);
  }
  void stop(const std::string& why) override;
  void give_up(const consensus::Parting& parting) override;
  bool has_listed(Term promotion) const override {
    return !lost_writes_.empty() && lost_writes_.back() == folder_.lost_writes_file(promotion);
  }
  std::string reminder() override;
  void discard(std::shared_ptr<void> garbage) override {
    chores_.submit([garbage = std::move(garbage)] {});
  }

 private:
  // A store and what runs on it. A rebuild replaces it whole.
  struct Replica {
    Replica(std::shared_ptr<storage::RocksStore> opened, DiskHost& host)
        : store(std::move(opened)),
          behind(*store),
          machine(behind, {}, std::bind_front(&DiskHost::warm_for_entry, &host)),
          applier(behind, machine, host.options_) {
      host.changes_.record(machine);
    }
    // Not through `behind`, where a cursor would wait for the very batch that needs it.
    void warm(const state::Touch& touch) const { state::warm(*store, touch, {}); }

    std::shared_ptr<storage::RocksStore> store;
    storage::WriteBehind behind;
    state::Machine machine;
    Applier applier;
  };
  using Entries = std::vector<consensus::Entry>;
  using ApplyJob = std::variant<Entries, Task>;

  Instant poll(Instant now) override;
  void flush() override;
  std::shared_ptr<Replica> replica();
  void write_batches(std::vector<consensus::WriteBatch>& batches);
  Applied apply_now(const Entries& entries);
  void apply_jobs(std::vector<ApplyJob>& jobs);
  void read_jobs(std::vector<ReadJobPtr>& jobs);
  void walk(std::vector<ReadJobPtr>& jobs);
  Warmers::Make toucher();
  void warm_and_scout(Scouting&& scouting);
  void scout_now(Scouting&& scouting);
  void warm_entries(const Entries& entries);
  void warm_for_entry(Index index, std::vector<state::Touch>&& touches);
  void write_revocations(const std::set<std::string>& certificates);
  void keep_roster();
  bool catch_up(recovery::Fetch& fetch, const std::stop_token& stop);
  void apply_fetched(Entries& entries);
  void end_catching_up();
  Index stop_applying(const std::stop_token& stop);
  void install_snapshot();
  void send_reply(wire::ConnectionId connection, wire::AdminReply reply);
  void reply(wire::ConnectionId connection, wire::CallId tag, const std::function<std::string()>& body);

  net::Loop& loop_;
  wire::Transport& transport_;
  storage::DataFolder& folder_;
  std::vector<storage::Path> lost_writes_ = folder_.lost_writes_files();
  const Options options_;
  const std::shared_ptr<net::Tls> tls_;
  Core* core_ = nullptr;
  recovery::FileService files_;
  ChangeService changes_{loop_, transport_, folder_};

  std::mutex mutex_;  // Guards replica_, which only the applying thread changes.
  std::shared_ptr<Replica> replica_;
  std::atomic<size_t> admin_calls_ = 0;
  std::map<wire::ConnectionId, std::stop_source> verifiers_;  // The loop's.
  // The loop's. To wake a thread costs it as much as a commit does, so these are handed on once in each turn.
  std::vector<Scouting> scoutings_;
  std::vector<state::Touch> unawaited_touches_;
  std::atomic<size_t> unawaited_lists_ = 0;
  std::deque<consensus::Entry> unwarmed_;  // The loop's. They are with the applier.
  std::atomic<Index> stored_;              // No read is still to be made for this entry, or an earlier one.
  std::atomic<Instant> last_stored_;
  // The applying thread's.
  CommitSize commit_size_;
  Index applied_;
  std::shared_ptr<const state::Standing> standing_;
  std::set<std::string> revoked_ = DiskHost::kept_revocations();

  // Each stops before those above it, which it may hand work to.
  Chores chores_;
  Chores digesters_;  // Apart from the rest, as a digest can take hours.
  Chores file_senders_;
  Chores act_keeper_;
  Chores log_reader_;
  Workers<consensus::WriteBatch> log_writer_;
  Warmers warmers_;
  Workers<ApplyJob> applier_;
  Workers<ReadJobPtr> readers_;
  // While reads reach the disk. Each takes one job, so that none waits for another's disk.
  Workers<ReadJobPtr> cold_readers_;
  // For the pages of views, which take milliseconds that no small read should wait.
  Workers<ReadJobPtr> walkers_;
  Chores entry_reader_;
  Chores scouts_;
  recovery::Fetch::Memory fetch_memory_;  // Only for the fetcher.
  std::jthread fetcher_;
};

}  // namespace larch::server
