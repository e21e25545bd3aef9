#include "replica/follow.h"

#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/times.h"
#include "base/log.h"
#include "replica/log_archive.h"
#include "replica/log_source.h"
#include "replica/secrets.h"
#include "server/applier.h"

namespace larch::replica {
namespace {

// Each append costs three syncs here, and larger ones compress better.
constexpr Duration kAppendPeriod = 200ms;
constexpr size_t kBytesThatShowABacklog = 256 << 10;
constexpr Duration kReportPeriod = 500ms;
constexpr Duration kReportPatience = 2s;
constexpr Duration kBackupRetryPause = 5s;
// For a silent server, which may still have entries that the others have dropped.
constexpr Duration kPatienceBeforeGap = 60s;

// An entry without a stamp of its leader's, such as a term's first, is no older than the one before it.
DatedEntry for_archive(consensus::Entry entry, state::WallTime previous, Setbacks& setbacks) {
  DatedEntry dated{previous, std::move(entry)};
  if (dated.entry.payload.empty()) return dated;
  auto decoded = codec::decode<state::Entry>(dated.entry.payload.view());
  const DatedRun last = runs_of(decoded, previous).back();
  dated.time = last.recovered ? std::max(previous, last.stamp.time) : last.stamp.time;
  setbacks.add(dated.entry.index, last);
  mask_secrets(decoded);
  dated.entry.payload = consensus::Payload(codec::encode(decoded));
  return dated;
}

bool is_dated(const consensus::Entry& entry) {
  return runs_of(server::contents_of(entry), {}).back().stamp.time != state::WallTime{};
}

class Follower {
 public:
  Follower(const config::Config& config, const Archive& archive, BackupOptions options)
      : config_(config),
        archive_(archive),
        options_(std::move(options)),
        writer_(archive.log_folder(config.cluster_id())),
        source_(config),
        reported_(writer_.head()) {}

  [[noreturn]] void run() {
    if (!writer_.head().began) begin();
    log::info("archiving the log after entry {}", writer_.head().last.index.value);
    const std::jthread reporter([this](const std::stop_token& stop) { keep_reporting(stop); });
    see_to_a_backup();
    for (;;) {
      const Instant start = BootClock::now();
      if (catch_up() < kBytesThatShowABacklog)
        std::this_thread::sleep_for(start + kAppendPeriod - BootClock::now());
    }
  }

 private:
  Index newest_backup() const {
    const std::vector<Backup> backups = archive_.backups_of(config_.cluster_id());
    return backups.empty() ? Index{} : backups.back().listing.index;
  }

  // From the newest backup, if the servers still have that much log.
  void begin() {
    if (const Index backup = newest_backup()) {
      const std::vector<consensus::Entry> entries = source_.read(backup, /*patience=*/0s);
      if (!entries.empty() && is_dated(entries.front())) return append(entries);
    }
    begin_now();
  }

  void begin_now() {
    for (;; std::this_thread::sleep_for(kAppendPeriod)) {
      const std::vector<consensus::Entry> newest = source_.read({}, 0s);
      if (!newest.empty() && newest.front().index > writer_.head().last.index && is_dated(newest.front()))
        return append(newest);
    }
  }

  // Returns the bytes that it added.
  size_t catch_up() {
    const consensus::EntryId last = writer_.head().last;
    const std::vector<consensus::Entry> entries = source_.read(last.index, kPatienceBeforeGap);
    if (entries.empty()) {
      log::error(
          "no server still has the log after entry {}, so the archive has a gap from {} until a new backup",
          last.index.value, admin::format_time(writer_.head().time));
      begin_now();
      see_to_a_backup();
      return 0;
    }
    if (entries.front().id() != last) {
      throw std::runtime_error(
          fmt::format("the cluster's entry {} is not the archive's, so the cluster has lost writes that the "
                      "archive holds. "
                      "Keep this folder, and follow into a new one",
                      last.index.value));
    }
    if (entries.size() > 1) append(std::span(entries).subspan(1));
    size_t bytes = 0;
    for (const consensus::Entry& entry : entries) bytes += entry.payload.size();
    return entries.size() > 1 ? bytes : 0;
  }

  void append(std::span<const consensus::Entry> entries) {
    std::vector<DatedEntry> dated;
    Setbacks setbacks = writer_.head().setbacks;
    for (const consensus::Entry& entry : entries)
      dated.push_back(for_archive(entry, dated.empty() ? writer_.head().time : dated.back().time, setbacks));
    writer_.append(dated, std::move(setbacks));
    const std::lock_guard lock(mutex_);
    reported_ = writer_.head();
  }

  // Beside the log, since a backup can take hours.
  void see_to_a_backup() {
    backer_ = {};
    backer_ = std::jthread([this, from = writer_.head().unbroken_from](const std::stop_token& stop) {
      BackupOptions options = options_;
      options.stop = stop;
      for (; !stop.stop_requested(); std::this_thread::sleep_for(kBackupRetryPause)) {
        try {
          if (newest_backup() < from) take_backup(config_, archive_, options);
          if (newest_backup() >= from)
            return log::info("the log carries on from a backup, so restores can begin");
        } catch (const std::exception& error) {
          log::warning("the archived log still needs a backup to start from: {}", error.what());
        }
      }
    });
  }

  // Every server then keeps the log that the archive lacks, and shows its age.
  void keep_reporting(const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kReportPeriod)) {
      std::unique_lock lock(mutex_);
      const nlohmann::json report{{"archive", reported_.archive},
                                  {"through", reported_.last.index.value},
                                  {"time", reported_.time.count()}};
      lock.unlock();
      try {
        reports_.call_leader("log_archived", report.dump(), kReportPatience);
      } catch (const std::exception& error) {
        log::warning("can't tell the cluster how far the archive is: {}", error.what());
      }
    }
  }

  const config::Config& config_;
  const Archive& archive_;
  const BackupOptions options_;
  LogWriter writer_;
  LogSource source_;
  admin::Client reports_{config_};
  std::mutex mutex_;  // Guards reported_.
  LogHead reported_;
  std::jthread backer_;
};

}  // namespace

void follow_log(const config::Config& config, const Archive& archive, const BackupOptions& options) {
  storage::make_folder(archive.folder());
  Follower(config, archive, options).run();
}

}  // namespace larch::replica
