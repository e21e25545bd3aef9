#include "recovery/log/replay.h"

#include <fmt/core.h>

#include "base/random.h"
#include "recovery/log/secrets.h"
#include "storage/files/stop.h"

namespace larch::recovery {
namespace fs = std::filesystem;
namespace {

constexpr size_t kBatchBytes = 256 << 10;
constexpr std::string_view kScratchPrefix = "larch-scratch-";

state::Store& masked(state::Store& store) {
  mask_secrets(store);
  return store;
}

}  // namespace

void remove_abandoned_scratch(const storage::Path& parent) {
  for (const auto& folder : fs::directory_iterator(parent)) {
    if (!folder.path().filename().string().starts_with(kScratchPrefix)) continue;
    try {
      if (fs::is_empty(folder)) continue;  // Its maker may be about to lock it.
      const storage::File unused = storage::lock_folder(folder);
      fs::remove_all(folder);
    } catch (const std::runtime_error&) {
      continue;  // It is in use, or another user's.
    }
  }
}

Replay::Replay(state::Store& store, Log log)
    : machine_(log == Log::archived ? masked(store) : store), applier_(store, machine_, {}) {}

void Replay::add(consensus::Entry entry) {
  if (batch_bytes_ >= kBatchBytes) finish();
  batch_bytes_ += server::weight_of(entry);
  batch_.push_back(std::move(entry));
}

state::Outcome Replay::finish() {
  batch_bytes_ = 0;
  return applier_.apply(std::exchange(batch_, {})).outcome;
}

LogReader Replay::log_after(const Archive& archive, const Backup& backup) const {
  LogReader log = log_from(archive, backup, applier_.resumed().position.term);
  log.next();
  return log;
}

void Replay::run_to(const Archive& archive, const Point& point) {
  const Index first = point.backup.listing.index + 1;
  if (point.last < first) return;
  LogReader log = log_after(archive, point.backup);
  for (Index index = first; index <= point.last; ++index) add(point.cut(log.next().value().entry));
  finish();
}

ScratchStore::ScratchStore(const Archive& archive, const Backup& backup, const storage::Path& parent)
    : folder_(parent / fmt::format("{}{:016x}", kScratchPrefix, random_number())) {
  if (!storage::is_under_a_key(archive.folder())) check_outside_encrypted_folders(parent);
  storage::encrypt_like(folder_, archive.folder());
  remove_abandoned_scratch(parent);
  storage::make_folder(folder_);
  lock_ = storage::lock_folder(folder_);
  storage::delete_at_a_stop(folder_);
  net::raise_descriptor_limit();
  storage::set_damage_advice(
      fmt::format("That is a table of backup {0}. `larch restore --check --backup {0}` names its file, and "
                  "an earlier backup may serve.",
                  backup.number));
  try {
    archive.lend(backup, folder_);
    store_.emplace(folder_, storage::StoreOptions{});
  } catch (const std::exception&) {
    fs::remove_all(folder_);
    throw;
  }
}

ScratchStore::~ScratchStore() {
  store_.reset();
  std::error_code left_for_the_next;
  fs::remove_all(folder_, left_for_the_next);
}

}  // namespace larch::recovery
