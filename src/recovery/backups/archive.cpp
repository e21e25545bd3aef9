#include "recovery/backups/archive.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "admin/times.h"
#include "base/check.h"
#include "base/file.h"
#include "base/log.h"
#include "base/threads/in_order.h"
#include "recovery/log/change_archive.h"
#include "recovery/log/log_archive.h"
#include "storage/files/as_owner.h"
#include "storage/files/checksum.h"
#include "storage/files/sealed.h"
#include "storage/scrub/parity.h"

namespace larch::recovery {
namespace fs = std::filesystem;
namespace {

using storage::Damaged;
using storage::File;
using storage::Path;

constexpr int kOldestFormat = 1;  // It has no "fingerprint" or "may_be_stale".
constexpr int kFormat = 2;
constexpr const char* kSourcePrefix = "source-";
constexpr size_t kFilesAtOnce = 8;
constexpr uint64_t kCopyStepBytes = 1 << 20;
constexpr std::chrono::minutes kLongestStart{1};  // From when a backup began to its checkpoint.

std::string copy_and_checksum(const File& from, const Path& path) {
  const File to(path, O_WRONLY | O_CREAT | O_EXCL);
  storage::Parity parity;
  const uint64_t size = from.size();
  for (uint64_t offset = 0; offset < size; offset += kCopyStepBytes) {
    const std::string bytes = from.read(offset, kCopyStepBytes);
    parity.add(bytes);
    to.write(offset, bytes);
  }
  to.sync();
  if (path.extension() == ".sst") parity.write_beside(path);
  return parity.checksum();
}

std::string damage_of(uint64_t backup, std::string_view fault) {
  return fmt::format("backup {} is damaged: {}", backup, fault);
}

std::string read_manifest(const Path& path) {
  try {
    return storage::read_sealed(path);
  } catch (const std::system_error& error) {
    throw Damaged(error.what());
  }
}

// By a manifest that is damaged. One that is encrypted, or can't be read at all, may name any.
void spare_what_may_be_named(const Path& manifest, std::set<Path>& files) {
  if (storage::is_under_a_key(manifest)) {
    log::warning("no file is deleted while {} is there", manifest.string());
    return files.clear();
  }
  try {
    const std::string text = read_file(manifest);
    std::erase_if(files,
                  [&](const Path& file) { return text.find(file.filename().native()) != std::string::npos; });
  } catch (const std::system_error& error) {
    log::warning("{}, so no file is deleted while that one is there", error.what());
    files.clear();
  }
}

nlohmann::json json_of(const Fingerprint& print) {
  return {{"term", print.term.value},
          {"timed", print.timed.value},
          {"time", print.time.count()},
          {"elapsed", print.elapsed.count()}};
}

Fingerprint fingerprint_in(const nlohmann::json& json) {
  return {.term = {json.at("term")},
          .timed = {json.at("timed")},
          .time = state::WallTime(json.at("time").get<int64_t>()),
          .elapsed = std::chrono::microseconds(json.at("elapsed").get<int64_t>())};
}

bool has_less_log(const Backup& backup, const Backup& other) {
  if (backup.fingerprint && other.fingerprint && backup.fingerprint->term != other.fingerprint->term)
    return backup.fingerprint->term < other.fingerprint->term;
  return backup.listing.index < other.listing.index;
}

bool has_later_writes(const Backup& backup, const Backup& other) {
  if (!backup.fingerprint) return false;
  return backup.fingerprint->time >
         (other.fingerprint ? other.fingerprint->time : admin::parse_time(other.began) + kLongestStart);
}

// Nothing shows whether a backup in format 1 is stale, nor the history of one without a fingerprint.
void warn_of_rivals(const std::vector<Backup>& backups) {
  const Backup& newest = backups.back();
  const bool was_current = newest.fingerprint && !newest.may_be_stale;
  const auto rival = std::find_if(backups.rbegin(), backups.rend(), [&](const Backup& other) {
    return other.number > newest.number || (!was_current && other.listing.index > newest.listing.index);
  });
  if (rival == backups.rend()) return;
  const auto [first, second] = std::ranges::minmax(*rival, newest, {}, &Backup::number);
  log::warning(
      "backup {} has entry {}, and backup {}, taken after it, has entry {}. That one is stale, or the "
      "cluster "
      "has lost writes. Backup {} counts as the newest; --backup chooses another",
      first.number, first.listing.index.value, second.number, second.listing.index.value, newest.number);
}

}  // namespace

Archive::Archive(Path folder, const Path& key_file) : folder_(std::move(folder)) {
  if (!key_file.empty()) {
    key_.emplace(folder_, key_file);
  } else if (is_encrypted(folder_)) {
    throw std::runtime_error(folder_.string() +
                             " is encrypted; give its key with --key-file or LARCH_KEY_FILE");
  }
}

void Archive::create() const {
  if (!key_) check_outside_encrypted_folders(folder_);
  storage::make_folder(folder_);
  const storage::AsOwner as_owner(owned_folder());
  if (key_) key_->create();
  storage::make_folder(files_folder());
  LARCH_CHECK(storage::is_under_a_key(folder_) == key_.has_value());
}

File Archive::lock() const {
  File lock = storage::lock_folder(folder_);
  if (key_) key_->refresh();
  return lock;
}

void check_that_newest_is_known(const std::vector<Backup>& backups) {
  const Backup& last = backups.back();
  const Backup furthest = std::ranges::max(backups, {}, [](const Backup& one) { return one.listing.index; });
  if (last.says_if_stale || furthest.listing.index == last.listing.index) return;
  throw std::runtime_error(
      fmt::format("backup {} doesn't say whether it was stale, so it or backup {} may be the newest; choose "
                  "with --backup",
                  last.number, furthest.number));
}

// Terms and entries order only the backups of one history. One that has less log and yet later writes is from
// after a loss, unless the archived log has both, and so shows that it was the clocks that went back.
bool Archive::is_behind(const Backup& backup, const Backup& earlier) const {
  if (!backup.may_be_stale || !has_less_log(backup, earlier)) return false;
  if (!has_later_writes(backup, earlier)) return true;
  try {
    return is_in_log(backup) && earlier.fingerprint && is_in_log(earlier);
  } catch (const Damaged&) {
    return false;
  }
}

bool Archive::is_in_log(const Backup& backup) const {
  const Path log = log_folder(backup.cluster);
  if (!fs::exists(log) || backup.listing.index > read_log_head(log).last.index) return false;
  return !backup.fingerprint || archived_fingerprint(log, backup.listing.index) == backup.fingerprint;
}

Path Archive::manifest_path(uint64_t number) const { return folder_ / fmt::format("backup-{:06}", number); }

std::vector<uint64_t> Archive::numbers() const {
  std::vector<uint64_t> found;
  if (!fs::is_directory(folder_)) return found;
  const std::regex manifest("backup-([0-9]{6,18})");
  for (const auto& entry : fs::directory_iterator(folder_)) {
    const std::string name = entry.path().filename();
    if (std::smatch match; std::regex_match(name, match, manifest)) found.push_back(std::stoull(match[1]));
  }
  std::sort(found.begin(), found.end());
  return found;
}

Backup Archive::read(uint64_t number) const {
  if (!fs::exists(manifest_path(number))) {
    throw std::runtime_error(fmt::format("{} holds no backup {}", folder_.string(), number));
  }
  const nlohmann::json manifest = nlohmann::json::parse(read_manifest(manifest_path(number)));
  if (const nlohmann::json& format = manifest.at("format"); format < kOldestFormat || format > kFormat) {
    throw std::runtime_error(
        fmt::format("backup {} is in format {}, and this version of Larch reads up to format {}", number,
                    format.dump(), kFormat));
  }
  Backup backup{.number = number,
                .began = manifest.at("began"),
                .cluster = manifest.at("cluster"),
                .source = {manifest.at("source")},
                .listing = manifest.get<Listing>(),
                .may_be_stale = manifest.value("may_be_stale", false),
                .says_if_stale = manifest.contains("may_be_stale")};
  if (manifest.contains("fingerprint")) backup.fingerprint = fingerprint_in(manifest.at("fingerprint"));
  return backup;
}

Archive::Manifests Archive::read_all() const {
  Manifests all;
  for (const uint64_t number : numbers()) {
    try {
      all.sound.push_back(read(number));
    } catch (const Damaged& damage) {
      log::warning("{}, so backup {} can't be used. Delete that file to free its space", damage.what(),
                   number);
      all.damaged.push_back(number);
    }
  }
  return all;
}

std::vector<Backup> Archive::backups_of(const std::string& cluster) const {
  std::vector<Backup> backups;
  for (Backup& backup : read_all().sound) {
    if (!cluster.empty() && backup.cluster != cluster) continue;
    auto place = backups.end();
    for (auto other = backups.rbegin(); other != backups.rend(); ++other) {
      if (other->cluster != backup.cluster) continue;
      if (!is_behind(backup, *other)) break;
      place = std::prev(other.base());
    }
    backups.insert(place, std::move(backup));
  }
  return backups;
}

std::vector<Backup> Archive::backups_of_one(const std::string& cluster) const {
  std::vector<Backup> backups = backups_of(cluster);
  // Else an older state would be taken for the newest.
  for (const uint64_t number : numbers()) {
    if (std::ranges::any_of(backups, [&](const Backup& backup) { return backup.number >= number; })) continue;
    try {
      read(number);
    } catch (const Damaged& damage) {
      throw Damaged(
          fmt::format("{}, and may be the newest backup's; choose another with --backup", damage.what()));
    }
  }
  std::set<std::string> clusters;
  for (const Backup& backup : backups) clusters.insert(backup.cluster);
  if (clusters.empty()) {
    throw std::runtime_error(fmt::format("{} holds no backup{}{}", folder_.string(),
                                         cluster.empty() ? "" : " of cluster ", cluster));
  }
  if (clusters.size() > 1) {
    throw std::runtime_error(
        fmt::format("{} holds backups of the clusters {}; choose with --cluster or --backup",
                    folder_.string(), fmt::join(clusters, ", ")));
  }
  warn_of_rivals(backups);
  return backups;
}

void Archive::check(const Backup& backup, const Path& copy_into) const {
  const std::vector<storage::CheckpointFile>& files = backup.listing.files;
  const auto check_one = [&](size_t at, const std::stop_token& /*stop*/) {
    check(backup, files[at], copy_into);
    return at;
  };
  in_order(files.size(), {.name = "checker", .threads = kFilesAtOnce}, 2 * kFilesAtOnce, check_one,
           [](size_t /*at*/) {});
  if (!copy_into.empty()) storage::sync_folder(copy_into);
}

void Archive::check_all(const std::vector<Backup>& backups) const {
  std::map<std::string, std::string> faults;  // By checksum.
  std::vector<const storage::CheckpointFile*> files;
  for (const Backup& backup : backups) {
    for (const storage::CheckpointFile& file : backup.listing.files) {
      if (faults.try_emplace(file.checksum).second) files.push_back(&file);
    }
  }
  const auto check_one = [&](size_t at, const std::stop_token& /*stop*/) -> std::string {
    try {
      return fault_of(*files[at], {});
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::io_error) throw;
      return error.what();
    }
  };
  auto checked = files.begin();
  in_order(files.size(), {.name = "checker", .threads = kFilesAtOnce}, 2 * kFilesAtOnce, check_one,
           [&](std::string fault) { faults[(*checked++)->checksum] = std::move(fault); });

  std::vector<std::string> damage;
  if (key_ && !key_->flaw().empty()) damage.push_back(key_->flaw());
  for (const uint64_t number : read_all().damaged)
    damage.push_back(damage_of(number, "its manifest can't be read"));
  for (const Backup& backup : backups) {
    const auto bad = std::ranges::find_if(backup.listing.files,
                                          [&](const auto& file) { return !faults[file.checksum].empty(); });
    // `--keep` may have deleted it meanwhile.
    if (bad != backup.listing.files.end() &&
        (&backup == &backups.back() || fs::exists(manifest_path(backup.number))))
      damage.push_back(damage_of(backup.number, faults[bad->checksum]));
  }
  if (!damage.empty()) throw Damaged(fmt::format("{}", fmt::join(damage, "; ")));
}

void Archive::check(const Backup& backup, const storage::CheckpointFile& file, const Path& copy_into) const {
  if (const std::string fault = fault_of(file, copy_into); !fault.empty())
    throw Damaged(damage_of(backup.number, fault));
}

std::string Archive::fault_of(const storage::CheckpointFile& file, const Path& copy_into) const try {
  if (!fs::exists(place_of(file))) return place_of(file).string() + " is missing";
  const File stored(place_of(file), O_RDONLY);
  if (copy_into.empty()) stored.forget_cached();
  const std::string checksum =
      copy_into.empty() ? storage::Checksum::of(stored) : copy_and_checksum(stored, copy_into / file.name);
  return checksum == file.checksum ? "" : place_of(file).string() + " fails its checksum";
} catch (const Damaged& damage) {
  return damage.what();
}

void Archive::lend(const Backup& backup, const Path& folder) const {
  LARCH_CHECK(storage::is_under_a_key(folder) == key_.has_value());
  for (const storage::CheckpointFile& file : backup.listing.files) {
    if (file.name.ends_with(".sst") && storage::size_of_file(place_of(file)) == file.size) {
      // It is another backup's table, or `load --to` wrote it before its checksum was known.
      if (!File(place_of(file), O_RDONLY).may_have_label(file.checksum)) check(backup, file, {});
      fs::create_symlink(fs::absolute(place_of(file)), folder / file.name);
    } else {
      check(backup, file, folder);
    }
  }
}

ServerId Archive::last_source(const std::string& cluster) const {
  if (const Path note = folder_ / (kSourcePrefix + cluster); fs::exists(note))
    return {std::stoull(storage::read_sealed(note))};
  const std::vector<Backup> backups = backups_of(cluster);
  return backups.empty() ? ServerId{} : backups.back().source;
}

void Archive::note_source(const Backup& begun) const {
  storage::write_sealed(folder_ / (kSourcePrefix + begun.cluster), std::to_string(begun.source.value));
}

void Archive::add(Backup& backup) const {
  LARCH_CHECK(storage::is_under_a_key(folder_) == key_.has_value());
  const std::vector<uint64_t> earlier = numbers();
  backup.number = earlier.empty() ? 1 : earlier.back() + 1;
  nlohmann::json manifest = backup.listing;
  manifest.update({{"format", kFormat},
                   {"began", backup.began},
                   {"cluster", backup.cluster},
                   {"source", backup.source.value},
                   {"may_be_stale", backup.may_be_stale}});
  if (backup.fingerprint) manifest["fingerprint"] = json_of(*backup.fingerprint);
  storage::sync_folder(files_folder());
  storage::write_sealed(manifest_path(backup.number), manifest.dump(1) + '\n');
}

void Archive::keep_newest(const std::string& cluster, size_t count, const Listing& coming) const {
  const std::vector<Backup> own = backups_of(cluster);
  const uint64_t last_taken = std::ranges::max(own, {}, &Backup::number).number;
  Index oldest = own.back().listing.index;
  for (size_t i = 0; i < own.size(); ++i) {
    const Backup& backup = own[i];
    if (i + count < own.size() && backup.number != last_taken) {
      fs::remove(manifest_path(backup.number));
    } else {
      oldest = std::min(oldest, backup.log_needed_from());
    }
  }
  storage::sync_folder(folder_);
  drop_unneeded_files(coming);
  drop_log_before(log_folder(cluster), oldest);
  feed::Files(changes_in(log_folder(cluster))).drop_before({oldest});
}

void Archive::drop_unneeded_files(const Listing& coming) const {
  std::set<Path> unneeded(fs::directory_iterator(files_folder()), fs::directory_iterator{});
  const auto spare = [&](const Listing& listing) {
    for (const storage::CheckpointFile& file : listing.files) unneeded.erase(place_of(file));
  };
  spare(coming);
  const Manifests manifests = read_all();
  for (const Backup& backup : manifests.sound) spare(backup.listing);
  // It may be another cluster's only backup, which somebody could yet mend.
  for (const uint64_t number : manifests.damaged) spare_what_may_be_named(manifest_path(number), unneeded);
  for (const Path& path : unneeded) {
    const std::string name = path.filename();
    if (name.size() == storage::Checksum::kDigits &&
        name.find_first_not_of("0123456789abcdef") == std::string::npos)
      fs::remove(path);
  }
}

std::vector<Path> Archive::access_folders() const {
  std::vector<Path> folders;
  for (const Path& each : fs::directory_iterator(folder_)) {
    if (each.filename().string().starts_with("access-") && fs::is_directory(each)) folders.push_back(each);
  }
  std::ranges::sort(folders);
  return folders;
}

}  // namespace larch::recovery
