#include "recovery/log/follow.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "admin/times.h"
#include "base/log.h"
#include "base/threads/mutex.h"
#include "recovery/copy/download.h"
#include "recovery/log/access_record.h"
#include "recovery/log/change_archive.h"
#include "recovery/log/log_archive.h"
#include "recovery/log/log_source.h"
#include "recovery/log/secrets.h"
#include "recovery/lost_writes/witnesses.h"
#include "server/applier.h"
#include "storage/files/as_owner.h"

namespace larch::recovery {
namespace {

// Each append costs three syncs here, and larger ones compress better.
constexpr Duration kAppendPeriod = 200ms;
constexpr Duration kReportPeriod = 500ms;
constexpr Duration kReportPatience = 2s;
// A report replaces the last, which may be the only sign that the cluster has gone back. So one is made only
// this soon after the cluster's log was seen to carry on from the archive's.
constexpr Duration kReportsAfterMatch = 10s;
// Each try has its source flush, and goes on the operators' record.
constexpr Duration kFirstBackupPause = 5s;
constexpr Duration kLongestBackupPause = 5min;
// For a silent server, which may still have entries that the others have dropped.
constexpr Duration kPatienceBeforeGap = 60s;
constexpr const char* kReady = "the log carries on from a backup, so restores can begin";

// An entry without a stamp of its leader's, such as a term's first, is no older than the one before it.
DatedEntry for_archive(consensus::Entry entry, state::WallTime previous, Setbacks& setbacks,
                       AccessWriter& accesses) {
  DatedEntry dated{previous, std::move(entry)};
  if (dated.entry.payload.empty()) return dated;
  auto decoded = codec::decode<state::Entry>(dated.entry.payload.view());
  const DatedRun last = runs_of(decoded, previous).back();
  dated.time = last.recovered ? std::max(previous, last.stamp.time) : last.stamp.time;
  setbacks.add(dated.entry.index, last);
  accesses.take(dated.entry.index, dated.time, decoded);
  mask_secrets(decoded);
  dated.entry.payload = consensus::Payload(codec::encode(decoded));
  return dated;
}

bool is_dated(const consensus::Entry& entry) {
  return runs_of(server::contents_of(entry), {}).back().stamp.time != state::WallTime{};
}

std::optional<Fingerprint> fingerprint_among(std::span<const consensus::Entry> entries, Index index) {
  return fingerprint_at(index, [&](Index wanted) -> std::optional<consensus::Entry> {
    if (entries.empty() || wanted < entries.front().index || wanted > entries.back().index)
      return std::nullopt;
    return entries[wanted - entries.front().index];
  });
}

class Follower {
 public:
  Follower(const config::Config& config, Archive& archive, BackupOptions options)
      : config_(config),
        archive_(archive),
        options_(std::move(options)),
        cluster_(config.cluster_id()),
        writer_(archive.log_folder(cluster_)),
        source_(config, cluster_) {}

  [[noreturn]] void run() {
    if (FolderKey* key = archive_.key()) key->listen(archive_.log_folder(cluster_));
    if (!writer_.head().began) begin();
    log::info("archiving the log after entry {}", writer_.head().last.index.value);
    const std::jthread reporter([this](const std::stop_token& stop) { keep_reporting(stop); });
    catch_up();  // No backup is added beside a log of another history.
    if (!backer_.joinable()) see_to_a_backup();
    for (;;) {
      const Instant start = BootClock::now();
      if (!catch_up()) std::this_thread::sleep_for(start + kAppendPeriod - BootClock::now());
    }
  }

 private:
  std::optional<Backup> newest_backup() const {
    const std::vector<Backup> backups = archive_.backups_of(cluster_);
    return backups.empty() ? std::nullopt : std::optional(backups.back());
  }

  // The cluster's entries from the backup's last timed one on. None unless they carry on from the backup.
  std::vector<consensus::Entry> log_after(const Backup& backup) {
    if (!backup.fingerprint) return {};
    try {
      std::vector<consensus::Entry> entries =
          source_.read(backup.fingerprint->timed, /*patience=*/0s).entries;
      if (fingerprint_among(entries, backup.listing.index) == backup.fingerprint) return entries;
    } catch (const LogEndsEarlier& loss) {
      log::warning("backup {} holds writes that are lost: {}", backup.number, loss.what());
    }
    return {};
  }

  // From the newest backup, if the servers still have that much log.
  void begin() {
    if (const std::optional<Backup> backup = newest_backup()) {
      const std::vector<consensus::Entry> entries = log_after(*backup);
      if (!entries.empty() && is_dated(entries.front())) return append(entries);
    }
    append(recent_entries());
  }

  // Never right after the last entry, so that what is not known to follow on is not taken to.
  std::vector<consensus::Entry> recent_entries() {
    for (;; std::this_thread::sleep_for(kAppendPeriod)) {
      std::vector<consensus::Entry> newest = source_.read({}, 0s).entries;
      if (!newest.empty() && newest.front().index > writer_.head().last.index + 1 && is_dated(newest.front()))
        return newest;
    }
  }

  // Returns whether there is more to fetch already.
  bool catch_up() {
    const LogHead& head = writer_.head();
    LogPiece piece;
    try {
      piece = source_.read(head.fingerprint.timed, kPatienceBeforeGap);
    } catch (const LogEndsEarlier& loss) {
      stop_at_loss(fmt::format("{}, and the archive's at entry {}", loss.what(), head.last.index.value));
    }
    if (piece.entries.empty()) {
      cross_gap();
      return false;
    }
    if (piece.entries.back().index < head.last.index && !piece.has_more) return false;
    if (fingerprint_among(piece.entries, head.last.index) != head.fingerprint)
      stop_at_loss(fmt::format("the cluster's entry {} is not the archive's", head.last.index.value));
    note_match();
    const auto news = std::span(piece.entries).subspan(head.last.index - piece.entries.front().index + 1);
    if (!news.empty()) append(news);
    return piece.has_more;
  }

  [[noreturn]] void stop_at_loss(const std::string& sign, bool is_sure = true) const {
    writer_.note_parting();
    throw ArchiveParted(
        fmt::format("{}, so the cluster {} lost writes that the archive holds. Keep this folder, and follow "
                    "into a new one",
                    sign, is_sure ? "has" : "may have"));
  }

  void ask_witnesses(const admin::ClusterStatus& cluster) {
    const Fate fate = fate_by_changes(source_.client(), cluster, writer_.head().fingerprint);
    if (fate == Fate::kept) return;
    if (fate == Fate::lost) stop_at_loss("the cluster's changes differ from the archive's at its last entry");
    const Report report = last_report(source_.client(), archive_.log_folder(cluster_));
    if (report == Report::older)
      stop_at_loss("the cluster has lost this archive's last report", /*is_sure=*/false);
    if (report == Report::missing) {
      stop_at_loss(
          "the cluster has forgotten this archive, and has nothing left to compare with its last entry",
          /*is_sure=*/false);
    }
  }

  void cross_gap() {
    const std::vector<consensus::Entry> recent = recent_entries();
    const Term archived = writer_.head().last.term;
    if (recent.back().term < archived) stop_at_loss("the cluster's term is lower than the archive's");
    const admin::ClusterStatus cluster = admin::summarize(source_.client().survey());
    if (cluster.epochs.may_have_lost(archived, recent.back().term)) {
      stop_at_loss(
          "an election was forced or a site promoted, and no server still has the archive's last entry",
          /*is_sure=*/false);
    }
    // Else a service that is restarted again and again would in the end carry on.
    if (has_parted(archive_.log_folder(cluster_)))
      stop_at_loss("the cluster's log was found to differ from the archive's");
    ask_witnesses(cluster);
    log::error(
        "no server still has the log after entry {}, so the archive has a gap from {} until a new backup",
        writer_.head().last.index.value, admin::format_time(writer_.head().time));
    append(recent);
    see_to_a_backup();
  }

  void append(std::span<const consensus::Entry> entries) {
    if (const FolderKey* key = archive_.key()) key->heed();
    std::vector<DatedEntry> dated;
    Setbacks setbacks = writer_.head().setbacks;
    for (const consensus::Entry& entry : entries)
      dated.push_back(
          for_archive(entry, dated.empty() ? writer_.head().time : dated.back().time, setbacks, accesses_));
    Fingerprint fingerprint =
        fingerprint_among(entries, entries.back().index).value_or(writer_.head().fingerprint);
    fingerprint.term = entries.back().term;
    const Fingerprint from = writer_.head().began ? writer_.head().fingerprint
                                                  : fingerprint_among(entries, entries.front().index).value();
    changes_.keep_up(from, fingerprint, entries.back().index);
    // First, so that a crash repeats entries, and skips none.
    accesses_.append(entries.front().index, entries.back().index, dated.back().time);
    writer_.append(dated, std::move(setbacks), fingerprint);
    note_match();
  }

  void note_match() {
    const MutexLock lock(mutex_);
    reported_ = {writer_.head().archive, writer_.head().fingerprint.timed, writer_.head().time};
    reports_end_ = BootClock::now() + kReportsAfterMatch;
  }

  // One without a fingerprint is not known to be of this history.
  bool carries_on_from_a_backup() {
    std::optional<Backup> backup;
    try {
      backup = newest_backup();
      if (!backup || !backup->fingerprint || backup->listing.index < writer_.head().unbroken_from)
        return false;
      if (const auto archived = archived_fingerprint(archive_.log_folder(cluster_), backup->listing.index))
        return archived == backup->fingerprint;
    } catch (const std::runtime_error& error) {
      log::warning("{}", error.what());
      return false;
    }
    return !log_after(*backup).empty();
  }

  // Beside the log, since a backup can take hours.
  void see_to_a_backup() {
    backer_ = {};
    if (carries_on_from_a_backup()) return log::info(kReady);
    backer_ = std::jthread([this](const std::stop_token& stop) {
      BackupOptions options = options_;
      options.stop = stop;
      for (Duration pause{}; !stop.stop_requested();
           pause = std::clamp(2 * pause, kFirstBackupPause, kLongestBackupPause)) {
        try {
          pause_until(BootClock::now() + pause, stop);
          options.members = members();
          take_backup(config_, archive_, options);
          return log::info(kReady);
        } catch (const std::exception& error) {
          log::warning("the archived log still needs a backup to start from: {}", error.what());
        }
      }
    });
  }

  std::vector<wire::ServerAddress> members() {
    const MutexLock lock(mutex_);
    return members_;
  }

  // Every server then keeps the log that the archive lacks, and shows its age.
  void keep_reporting(const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kReportPeriod)) {
      MutexLock lock(mutex_);
      if (BootClock::now() > reports_end_) continue;
      const state::Archived report = reported_;
      lock.unlock();
      const nlohmann::json arguments{
          {"archive", report.archive}, {"through", report.through.value}, {"time", report.time.count()}};
      try {
        reports_.call_leader("log_archived", arguments.dump(), kReportPatience);
        note_acknowledged(archive_.log_folder(cluster_), report);
        lock.lock();
        members_ = reports_.servers();
      } catch (const std::exception& error) {
        log::warning("can't tell the cluster how far the archive is: {}", error.what());
      }
    }
  }

  const config::Config& config_;
  Archive& archive_;
  const BackupOptions options_;
  const std::string cluster_;
  LogWriter writer_;
  LogSource source_;
  ChangeArchiver changes_{archive_.log_folder(cluster_), source_};
  AccessWriter accesses_{archive_.access_folder(cluster_), !config_.audit.charts.empty(), config_.audit.keep};
  admin::Client reports_{config_};
  Mutex mutex_;
  state::Archived reported_ ABSL_GUARDED_BY(mutex_);
  Instant reports_end_ ABSL_GUARDED_BY(mutex_);
  std::vector<wire::ServerAddress> members_ ABSL_GUARDED_BY(mutex_);
  std::jthread backer_;
};

}  // namespace

void follow_log(const config::Config& config, Archive& archive, const BackupOptions& options) {
  if (storage::is_root_in_anothers(archive.owned_folder())) {
    throw std::runtime_error(
        archive.folder().string() +
        " is another user's, who could not read a log that root had archived; follow as that user");
  }
  archive.create();
  Follower(config, archive, options).run();
}

}  // namespace larch::recovery
