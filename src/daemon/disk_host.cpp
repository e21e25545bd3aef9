#include "daemon/disk_host.h"

#include <algorithm>

#include "base/threads/effort.h"
#include "recovery/lost_writes/lost_writes.h"
#include "recovery/lost_writes/overtaken_lists.h"
#include "storage/files/disk_reads.h"
#include "storage/files/stop.h"

namespace larch::server {
namespace {

// Far more threads than cores, since on a large database most of them wait for the disk.
constexpr size_t kColdReaderThreads = 64;
constexpr size_t kReaderThreads = 16;
constexpr size_t kReadsAtATime = 16;
constexpr Duration kReadPatience = 500us;
constexpr size_t kWalkerThreads = 8;
constexpr size_t kScoutThreads = 8;
constexpr Duration kWarmingAfterDiskRead = 10s;
constexpr Duration kStoreFallsBehind = 5ms;  // Without a batch.
constexpr size_t kMostEntriesAhead = 16;
constexpr size_t kMostUnawaitedLists = 256;
constexpr size_t kChoreThreads = 3;
constexpr size_t kDigesterThreads = 3;
constexpr size_t kFileSenderThreads = 4;

}  // namespace

DiskHost::DiskHost(net::Loop& loop, wire::Transport& transport, storage::DataFolder& folder,
                   const Options& options, std::shared_ptr<net::Tls> tls)
    : loop_(loop),
      transport_(transport),
      folder_(folder),
      options_(options),
      tls_(std::move(tls)),
      files_(folder),
      replica_(std::make_shared<Replica>(folder.store(), *this)),
      chores_({.name = "chores", .threads = kChoreThreads, .niceness = 10}),
      digesters_({.name = "digester", .threads = kDigesterThreads, .niceness = 10}),
      file_senders_({.name = "file-sender", .threads = kFileSenderThreads, .niceness = 10}),
      act_keeper_({.name = "act-keeper"}),
      log_reader_({.name = "log-reader"}),
      log_writer_({.name = "log-writer", .spin = Spinner::kLong},
                  [this](auto& batches) { write_batches(batches); }),
      applier_({.name = "applier", .spin = Spinner::kLong}, [this](auto& jobs) { apply_jobs(jobs); }),
      readers_({.name = "reader",
                .threads = kReaderThreads,
                .batch = kReadsAtATime,
                .niceness = 3,
                .spin = Spinner::kLong,
                .patience = kReadPatience},
               [this](auto& jobs) { read_jobs(jobs); }),
      cold_readers_({.name = "cold-reader", .threads = kColdReaderThreads, .batch = 1, .niceness = 3},
                    [this](auto& jobs) { read_jobs(jobs); }),
      walkers_({.name = "walker", .threads = kWalkerThreads, .batch = 1, .niceness = 5},
               [this](auto& jobs) { walk(jobs); }),
      entry_reader_({.name = "entry-reader"}),
      scouts_({.name = "scout", .threads = kScoutThreads, .niceness = 3}) {
  keep_roster();
  recovery::correct_lists(folder_, replica_->applier.position().membership.epochs);
  loop_.add(*this);
}

Resumed DiskHost::resumed() const {
  Resumed resumed = replica_->applier.resumed();
  if (folder_.has_lost_store())
    resumed.standing = std::make_shared<state::Standing>(state::Standing{.origin = folder_.origin()});
  return resumed;
}

void DiskHost::keep_roster() {
  changes_.set_epochs(replica_->applier.position().membership.epochs);
  storage::or_stop(replica_->store->folder(), [this] {
    folder_.keep_roster(replica_->applier.position(), replica_->machine.standing()->origin);
  });
}

DiskHost::~DiskHost() {
  for (auto& [connection, digests] : verifiers_) digests.request_stop();
  loop_.remove(*this);
}

std::shared_ptr<DiskHost::Replica> DiskHost::replica() {
  const std::lock_guard lock(mutex_);
  return replica_;
}

void DiskHost::write_log(consensus::WriteBatch batch) { log_writer_.submit(std::move(batch)); }

void DiskHost::write_batches(std::vector<consensus::WriteBatch>& batches) {
  std::span<const consensus::WriteBatch> left = batches;
  for (const consensus::WriteBatch& batch : batches) {
    if (!batch.tail) continue;
    if (const auto earlier = left.first(&batch - left.data()); !earlier.empty()) folder_.write_log(earlier);
    left = left.subspan(&batch - left.data());
    storage::or_stop(folder_.lost_writes_file(batch.tail->parting.term()),
                     [&] { recovery::list_tail(folder_, *batch.tail); });
    loop_.post([this, files = folder_.lost_writes_files()] { lost_writes_ = files; });
  }
  folder_.write_log(left);
  loop_.post([this, sequence = batches.back().sequence] { core_->on_written(BootClock::now(), sequence); });
}

void DiskHost::load_entries(const consensus::Load& load) {
  log_reader_.submit([this, load] {
    loop_.post([this, tag = load.tag, entries = folder_.log().read(load.first, load.last)]() mutable {
      core_->on_loaded(tag, std::move(entries));
    });
  });
}

void DiskHost::apply(std::vector<consensus::Entry> entries) {
  applier_.allow_spinning(core_->leads());  // No commit waits for a follower's store.
  unwarmed_.insert(unwarmed_.end(), entries.begin(), entries.end());
  applier_.submit(std::move(entries));
}

// Once reads reach the disk, every server makes its applier's reads ahead of it, many at once. The leader has
// mostly done so before it logged them, so it waits to see its store fall behind.
Instant DiskHost::poll(Instant now) {
  while (!unwarmed_.empty() && unwarmed_.front().index <= stored_.load()) unwarmed_.pop_front();
  if (unwarmed_.empty() || !reads_disk(now)) return readers_.poll(now);
  const Instant due = last_stored_.load() + kStoreFallsBehind;
  const bool keeps_up = unwarmed_.size() <= kMostEntriesAhead && now < due;
  if (core_->leads() && keeps_up) return std::min(due, readers_.poll(now));
  entry_reader_.submit(
      [this, entries = Entries(unwarmed_.begin(), unwarmed_.end())] { warm_entries(entries); });
  unwarmed_.clear();
  return readers_.poll(now);
}

Duration DiskHost::wait_for_disk(Instant now) const { return storage::wait_for_table(now); }

bool DiskHost::reads_disk(Instant now) const {
  return storage::last_disk_read() > now - kWarmingAfterDiskRead;
}

// Whatever has been stored meanwhile is passed over, so these queues are no longer than the applier's for
// long.
void DiskHost::warm_entries(const Entries& entries) {
  for (const consensus::Entry& entry : entries) {
    if (entry.index > stored_.load()) warm_for_entry(entry.index, touches_of(contents_of(entry)));
  }
}

void DiskHost::warm_for_entry(Index index, std::vector<state::Touch>&& touches) {
  if (touches.empty()) return;
  warmers_.warm_in_order(std::move(touches),
                         [this, index, current = replica()](const state::Touch& touch, size_t /*position*/) {
                           if (index > stored_.load()) current->warm(touch);
                         });
}

// While no read reaches the disk, only one touch in so many is made. A list with cold keys then most likely
// shows that before more of them have been passed over than a short request may have.
Warmers::Make DiskHost::toucher() {
  return [this, current = replica()](const state::Touch& touch, size_t position) {
    if (position % std::max<size_t>(options_.few_touches, 1) == 0 || reads_disk(BootClock::now()))
      current->warm(touch);
  };
}

void DiskHost::warm_and_scout(Scouting&& scouting) {
  const auto job = std::make_shared<Scouting>(std::move(scouting));
  warmers_.warm_in_turns(std::move(job->touches), toucher(), [this, job](Warmers::Touches&& touches) {
    job->touches = std::move(touches);
    scout_now(std::move(*job));
  });
}

Applied DiskHost::apply_now(const Entries& entries) {
  const auto epochs = [this]() -> const auto& { return replica_->applier.position().membership.epochs; };
  const Term epoch = epochs().current().term;
  Applied applied = replica_->applier.apply(entries);
  if (epochs().current().term != epoch) recovery::correct_lists(folder_, epochs());
  // A batch's kills are read as it is written, which may last until the next has applied.
  stored_ = std::exchange(applied_, applied.index);
  last_stored_ = BootClock::now();
  keep_roster();
  if (standing_ != applied.outcome.standing) {
    standing_ = applied.outcome.standing;
    write_revocations(standing_->revoked);
  }
  return applied;
}

void DiskHost::apply_jobs(std::vector<ApplyJob>& jobs) {
  std::vector<consensus::Entry> joined;
  size_t bytes = 0;
  const auto apply_joined = [&] {
    if (joined.empty()) return;
    const Instant began = BootClock::now();
    Applied applied = apply_now(joined);
    applied.took = BootClock::now() - began;
    commit_size_.learn(bytes, applied.took);
    loop_.post([this, applied = std::move(applied)]() mutable {
      core_->on_applied(BootClock::now(), std::move(applied));
    });
    joined.clear();
    bytes = 0;
  };
  for (ApplyJob& job : jobs) {
    if (auto* entries = std::get_if<std::vector<consensus::Entry>>(&job)) {
      for (consensus::Entry& entry : *entries) {
        bytes += weight_of(entry);
        joined.push_back(std::move(entry));
        if (bytes >= commit_size_.bytes()) apply_joined();
      }
    } else {
      apply_joined();
      std::get<Task>(job)();
    }
  }
  apply_joined();
}

void DiskHost::preview(Preview preview) {
  applier_.submit(Task([this, preview = std::move(preview)]() mutable {
    preview.run(replica_->machine);
    loop_.post([this, done = std::move(preview)]() mutable { core_->on_preview(std::move(done)); });
  }));
}

void DiskHost::warm(std::vector<state::Touch>&& touches) {
  if (unawaited_lists_ < kMostUnawaitedLists)
    std::ranges::move(touches, std::back_inserter(unawaited_touches_));
}

void DiskHost::flush() {
  for (Scouting& scouting : std::exchange(scoutings_, {})) {
    if (!scouting.touches.empty()) {
      warm_and_scout(std::move(scouting));
    } else {
      scouts_.submit([this, scouting = std::move(scouting)]() mutable { scout_now(std::move(scouting)); });
    }
  }
  if (unawaited_touches_.empty()) return;
  ++unawaited_lists_;
  warmers_.warm_in_turns(std::exchange(unawaited_touches_, {}), toucher(),
                         [this](Warmers::Touches&& /*made*/) { --unawaited_lists_; });
}

void DiskHost::scout_now(Scouting&& scouting) {
  const Instant began = BootClock::now();
  const Duration earlier_effort = thread_effort();
  scouting.run(replica()->machine);
  scouting.took = BootClock::now() - began;
  if (auto* request = std::get_if<Scouting::OfRequest>(&scouting.what))
    request->effort = thread_effort() - earlier_effort;
  loop_.post(
      [this, done = std::move(scouting)]() mutable { core_->on_scouted(BootClock::now(), std::move(done)); });
}

void DiskHost::read(std::vector<ReadJobPtr> jobs) {
  const auto walks = std::partition(jobs.begin(), jobs.end(),
                                    [](const ReadJobPtr& job) { return !view_walked_by(job->reads); });
  for (auto job = walks; job != jobs.end(); ++job) walkers_.submit(std::move(*job));
  jobs.erase(walks, jobs.end());
  // So that none shares a thread's batch with it.
  if (const auto slow = std::ranges::find(jobs, true, &server::ReadJob::may_be_slow); slow != jobs.end()) {
    cold_readers_.submit(std::move(*slow));
    jobs.erase(slow);
  }
  (reads_disk(BootClock::now()) ? cold_readers_ : readers_).submit_all(std::move(jobs));
}

void DiskHost::walk(std::vector<ReadJobPtr>& jobs) {
  const SessionId session = jobs.front()->reads.session.id;
  const ViewId view = view_walked_by(jobs.front()->reads);
  read_jobs(jobs);
  replica()->machine.read_ahead(session, view);
}

void DiskHost::read_jobs(std::vector<ReadJobPtr>& jobs) {
  const std::shared_ptr<Replica> current = replica();
  for (const ReadJobPtr& job : jobs) run(current->machine, *job);
  loop_.post([this, done = std::make_shared<std::vector<ReadJobPtr>>(std::move(jobs))] {
    for (ReadJobPtr& job : *done) core_->on_read(std::move(job));
  });
}

}  // namespace larch::server
