#include "sim/processes/server_process.h"

#include <utility>

namespace larch::sim {

ServerProcess::ServerProcess(Timeline& timeline, Network& network, ServerId id, const Setup& setup,
                             LogWatch& watch)
    : Process(timeline, network, fmt::format("server{}", id.value), wire::Role::server),
      id_(id),
      setup_(setup),
      watch_(watch) {}

void ServerProcess::form(const consensus::Membership& founders) {
  consensus::WriteBatch batch = consensus::formation(founders);
  // This vote and the witness stand for the first election, in which every real founder takes part.
  batch.hard_state.value().vote = id_;
  write_to_disk(batch, MemoryLog::steps_in(batch));
  witness_ = batch.witness;
  in_service_ = true;
  has_new_folder_ = false;
}

void ServerProcess::swap_folder(const Folder& folder) {
  owe_what_was_promised(*this);
  folder_ = folder;
  has_new_folder_ = true;
  folder_.store.crash();
}

void ServerProcess::raise_folder_format(uint32_t format) {
  after(work_time(setup_.sync_time, log_stalled_until_), [this, format] {
    folder_.format = std::max(folder_.format, format);
    has_new_folder_ = false;
    watch_.on_folder_closed(id_);
  });
}

void ServerProcess::owe_what_was_promised(const ServerProcess& promiser) {
  owed_term_ = std::max({owed_term_, promiser.owed_term_, promiser.folder_.log.hard_state.term});
  owed_ = watch_.committed();
}

void ServerProcess::replace(ServerProcess& forerunner) {
  network().listen(*this);
  has_new_folder_ = true;
  in_service_ = std::exchange(forerunner.in_service_, false);
  forerunner_ = &forerunner;
  successor_ = nullptr;
  forerunner.forerunner_ = nullptr;
  forerunner.successor_ = this;
  owe_what_was_promised(forerunner);
}

void ServerProcess::open_store() {
  state::Options options = setup_.state;
  options.newest_format = installed_format_;
  machine_ = std::make_unique<state::Machine>(folder_.store, options);
  machine_->record_changes([this](feed::Batch&& batch) {
    watch_.on_recorded(id_, batch);
    if (!setup_.may_lose_writes) return;
    folder_.changes.erase(folder_.changes.lower_bound(batch.first), folder_.changes.end());
    folder_.changes[batch.first] = batch;
  });
  applier_ = std::make_unique<server::Applier>(folder_.store, *machine_, setup_.server);
  keep_roster();
}

void ServerProcess::keep_roster() {
  const consensus::SnapshotPosition& position = applier_->position();
  if (folder_.has_lost_store() || (folder_.roster && folder_.roster->membership == position.membership))
    return;
  folder_.roster = position;
}

bool ServerProcess::owes_data() {
  return owed_.has_value() || (forerunner_ != nullptr && forerunner_->running()) || folder_.store_is_flawed ||
         (folder_.has_lost_store() && !folder_.is_arbiters);
}

void ServerProcess::find_flaw() {
  folder_.store_is_flawed = true;
  if (running()) post([this] { raft_->set_store_flawed(folder_.store_is_flawed); });
}

void ServerProcess::on_start() {
  installed_format_ =
      std::max({installed_format_, folder_.format, folder_.roster ? folder_.roster->membership.format : 0});
  if (folder_.parting) finish_parting();
  open_store();
  const server::Resumed resumed = applier_->resumed();
  // As the real log does, it records the damage before it throws anything away.
  if (std::exchange(folder_.damaged, false)) folder_.log.hard_state.known_bad = true;
  consensus::Recovered disk = folder_.log.recover();
  disk.store_is_lost = folder_.has_lost_store();
  disk.store = disk.store_is_lost ? *folder_.roster : resumed.position;
  disk.witness = witness_;
  disk.forcing = forcing_;
  if (disk.store.index > folder_.log.last()) timeline().tally("starts with the store ahead of the log");
  raft_ = std::make_unique<consensus::Raft>(id_, setup_.raft, disk, random().next(), now());
  raft_->set_store_flawed(folder_.store_is_flawed);
  if (disk.store_is_lost) timeline().tally("starts with a log and no store");
  if (!raft_->verified() && disk.hard_state.term) timeline().tally("unverified starts");
  server::Options options = setup_.server;
  // Every time of day is right. A thread runs one world at a time.
  static thread_local const Timeline* current = nullptr;
  current = &timeline();
  options.steady_clock = [this] { return now(); };
  options.wall_clock = [] {
    return std::chrono::floor<state::WallTime>(
        (consensus::kForcedTermsBegin + 24h + current->now()).time_since_epoch());
  };
  options.newest_format = installed_format_;
  options.machine = name();
  core_ = std::make_unique<server::Core>(*raft_, *this, static_cast<server::Host&>(*this), options, resumed);
}

void ServerProcess::on_death() {
  const server::Counters& counters = core_->counters();
  timeline().tally("ranges leased", counters.fills);
  timeline().tally("ranges recalled", counters.recalls);
  timeline().tally("ranges retired to make room", counters.ranges_retired);
  timeline().tally("requests warmed", counters.requests_warmed);
  timeline().tally("recalls ahead of writes", counters.recalls_ahead);
  timeline().tally("locks granted early", counters.early_grants);
  timeline().tally("receipts of leaders", counters.receipts);
  timeline().tally("deposits refused", counters.deposits_refused);
  timeline().tally("reads behind receipts", counters.reads_behind_receipts);
  timeline().tally("agents called back from a silent follower", counters.rescues);
  timeline().tally("subscribers sent to another server", counters.subscribers_sent_away);
  timeline().tally("refusals for overload", counters.refusals);
  core_.reset();
  raft_.reset();
  applier_.reset();
  machine_.reset();
  unapplied_.clear();
  applying_ = false;
  invariants_ = {};
  early_grants_ = 0;
  folder_.store.crash();

  // Any prefix of what was not synced may have reached the disk.
  for (const consensus::WriteBatch& batch : std::exchange(unsynced_, {})) {
    const size_t steps = MemoryLog::steps_in(batch);
    const size_t kept = random().one_in(2) ? steps : random().below(steps);
    write_to_disk(batch, kept);
    if (kept == steps) continue;
    timeline().tally("torn writes");
    break;
  }
  // It may have counted until now.
  if (successor_ != nullptr) successor_->owe_what_was_promised(*this);
}

void ServerProcess::on_power_loss() {
  witness_.reset();
  forcing_ = {};
  set_clock();
}

void ServerProcess::send(wire::ConnectionId connection, const wire::Message& message) {
  const auto* hello = std::get_if<wire::PeerHello>(&message);
  if (withholds_revocations_ && hello != nullptr && !hello->revoked.empty()) return;
  if (leads()) watch_sent(message);
  Process::send(connection, message);
}

void ServerProcess::watch_sent(const wire::Message& message) {
  const auto* relayed = std::get_if<wire::Relayed>(&message);
  const wire::Message inner =
      relayed != nullptr && !relayed->message.empty() ? wire::decode(relayed->message) : wire::Message();
  if (const auto* receipt = std::get_if<wire::Receipt>(relayed != nullptr ? &inner : &message))
    watch_.on_receipt(*raft_, *receipt);
}

void ServerProcess::after_event() {
  if (setup_.checks_tables) {
    if (const std::string_view rule = invariants_.check(now(), *raft_, *core_); !rule.empty())
      timeline().fail("{} broke an invariant: {}", name(), rule);
  }
  if (core_->leads()) watch_.on_logged(core_->leader()->logged());
  if (!raft_->is_leader()) return;
  watch_.on_leaders_membership(raft_->membership());
  const Instant lease = raft_->lease_until();
  watch_.on_leading(id_, raft_->term(), raft_->last_index(),
                    lease == Instant::min() ? std::nullopt : std::optional(time_of(lease) - 10ns),
                    time_of(raft_->earlier_leases_ended()));
  const uint64_t early_grants = core_->counters().early_grants;
  if (std::exchange(early_grants_, early_grants) != early_grants) watch_.on_early_grant(id_);
}

Duration ServerProcess::work_time(Duration longest, Time stalled_until) {
  const Duration usual = random().one_in(setup_.hiccup_odds) ? random().spread(10ms, 500ms)
                                                             : random().between(longest / 4, longest);
  return std::max(stalled_until - timeline().now(), Duration{}) + usual;
}

void ServerProcess::write_to_disk(const consensus::WriteBatch& batch, size_t steps) {
  if (batch.tail && !list_) timeline().fail("{} cuts its log, though no write may be lost", name());
  if (batch.tail && list_ && list_(*batch.tail)) folder_.listed_for = batch.tail->parting.term();
  if (batch.roster) {
    folder_.roster = batch.roster->position;
    folder_.is_arbiters = true;
  }
  if (batch.restart_after && folder_.is_arbiters) timeline().tally("arbiters that skipped ahead");
  folder_.log.write(batch, steps);
  for (const consensus::Entry& entry : batch.entries) {
    if (entry.membership) folder_.format = std::max(folder_.format, entry.membership->format);
    if (folder_.format > installed_format_) timeline().fail("{} logs a format that it can't read", name());
    const std::vector<consensus::Entry> kept = folder_.log.read({0, entry.index, entry.index});
    if (!kept.empty()) watch_.on_synced(id_, kept.front());
  }
}

void ServerProcess::write_log(consensus::WriteBatch batch) {
  if (setup_.checks_tables) invariants_.on_logged(*raft_, batch.entries);
  for (const consensus::Entry& entry : batch.entries) watch_.on_logged(entry);
  if (batch.witness) watch_.on_roll(batch.witness->roll);
  if (batch.deposits) watch_.on_deposits(id_, *batch.deposits);
  unsynced_.push_back(std::move(batch));
  if (unsynced_.size() == 1) start_sync();
}

void ServerProcess::start_sync() {
  const Duration takes = disk_delay_ + sync_delay_ + work_time(setup_.sync_time, log_stalled_until_);
  after(takes, [this, count = unsynced_.size()] {
    uint64_t sequence = 0;
    for (size_t i = 0; i < count; ++i, unsynced_.pop_front()) {
      const consensus::WriteBatch& batch = unsynced_.front();
      write_to_disk(batch, MemoryLog::steps_in(batch));
      sequence = batch.sequence;
      forcing_ = batch.forcing;
      if (!batch.witness) continue;
      witness_ = batch.witness;
      if (!watch_.every_roll_admits(id_, batch.witness->admission)) continue;
      if (owed_ <= batch.witness->last.index && owed_term_ <= batch.witness->term) owed_.reset();
    }
    if (!unsynced_.empty()) start_sync();
    core_->on_written(now(), sequence);
  });
}

void ServerProcess::load_entries(const consensus::Load& load) {
  timeline().tally("loads from the log");
  after(work_time(setup_.store_time), [this, load] { core_->on_loaded(load.tag, folder_.log.read(load)); });
}

void ServerProcess::apply(std::vector<consensus::Entry> entries) {
  for (consensus::Entry& entry : entries) {
    watch_.on_committed(id_, entry);
    unapplied_.push_back(std::move(entry));
  }
  if (!applying_) start_apply();
}

// Readers see the changes some time before the core hears of them.
void ServerProcess::start_apply() {
  applying_ = true;
  after(disk_delay_ + work_time(setup_.store_time, store_stalled_until_), [this, began = now()] {
    auto applied = std::make_shared<server::Applied>(applier_->apply(std::exchange(unapplied_, {})));
    keep_roster();
    const Duration of_bytes = byte_delay_ * static_cast<int64_t>(applied->bytes);
    after(of_bytes + work_time(setup_.store_time), [this, applied, began] {
      applied->took = now() - began;
      applying_ = false;
      if (!unapplied_.empty()) start_apply();
      invariants_.on_applied(applied->index);
      core_->on_applied(now(), std::move(*applied));
    });
  });
}

void ServerProcess::preview(server::Preview preview) {
  auto job = std::make_shared<server::Preview>(std::move(preview));
  after(work_time(setup_.store_time, store_stalled_until_), [this, job] {
    job->run(*machine_);
    timeline().tally(job->result ? "previews" : "previews without a result");
    after(work_time(setup_.store_time), [this, job] { core_->on_preview(std::move(*job)); });
  });
}

void ServerProcess::scout(server::Scouting scouting) {
  auto job = std::make_shared<server::Scouting>(std::move(scouting));
  job->took = work_time(setup_.store_time, scouts_stalled_until_);
  if (auto* request = std::get_if<server::Scouting::OfRequest>(&job->what)) request->effort = job->took;
  after(job->took, [this, job] {
    for (const state::Touch& touch : job->touches) machine_->warm(touch);
    job->run(*machine_);
    after(work_time(setup_.store_time), [this, job] { core_->on_scouted(now(), std::move(*job)); });
  });
}

void ServerProcess::read(std::vector<server::ReadJobPtr> jobs) {
  for (const server::ReadJobPtr& each : jobs) {
    auto job = std::make_shared<server::ReadJob>(std::move(*each));
    after(work_time(setup_.store_time), [this, job] {
      server::run(*machine_, *job);
      if (job->met_purge && !job->answers.results.empty()) timeline().tally("slow reads across a purge");
      if (job->met_purge && job->answers.results.empty()) timeline().tally("reads put off by a purge");
      machine_->read_ahead(job->reads.session.id, server::view_walked_by(job->reads));
      after(work_time(setup_.store_time), [this, job] { core_->on_read(server::make_job(std::move(*job))); });
    });
  }
}

void ServerProcess::copy_store(ServerId from, Index at_least, bool is_last_pass) {
  after(work_time(setup_.weather.latency), [=, this] {
    auto& source = dynamic_cast<ServerProcess&>(network().listener(fmt::format("server{}", from.value)));
    auto copy = std::make_shared<state::MemoryStore>(source.folder_.store);
    copy->start_flush();
    const bool usable =
        copy->durable_index() >= std::max(at_least, Index{1}) && !source.folder_.store_is_flawed;
    after(work_time(setup_.copy_time), [=, this, &source] {
      if (!usable || !source.running() || !network().reaches(source, *this)) {
        timeline().tally("snapshots failed");
        return core_->on_snapshot_failed(now());
      }
      const Index needed = is_last_pass ? at_least : core_->stop_applying();
      if (needed <= copy->durable_index()) return install(copy);
      after(100ms,
            [=, this] { copy_store(from, needed, true); });  // A real copy waits for a source that lags.
    });
  });
}

void ServerProcess::install(const std::shared_ptr<state::MemoryStore>& copy) {
  if (applying_) return after(10ms, [this, copy] { install(copy); });
  applier_.reset();
  machine_.reset();
  folder_.store = *copy;
  if (std::exchange(folder_.store_is_flawed, false)) timeline().tally("flawed stores replaced");
  open_store();
  ++snapshots_;
  timeline().tally("snapshots installed");
  after(work_time(setup_.sync_time), [this] {
    core_->on_snapshot_installed(now(), applier_->resumed());
    raft_->set_store_flawed(folder_.store_is_flawed);  // A real server looks again and again.
  });
}

void ServerProcess::run_admin(wire::ConnectionId connection, wire::AdminCall call) {
  send(connection, wire::AdminReply{call.tag, Status::invalid, "the simulator has no such verb"});
}

}  // namespace larch::sim
