#include <fmt/chrono.h>
#include <array>

#include "storage/data_folder.h"
#include "storage/files/stop.h"
#include "storage/folder_layout.h"

// How a folder gives up the part of its history that a promotion or a forced election has lost.
namespace larch::storage {
namespace fs = std::filesystem;
using namespace layout;
namespace {

// The last parting that cost this server its store.
struct Parted {
  consensus::Parting parting;
  uint32_t tries = 0;
  bool can_be_undone = false;
  LARCH_OPEN_FIELDS(parting, tries, can_be_undone)
};

std::optional<Path> old_copy_in(const Path& folder) {
  const Path aside = folder / kSetAside;
  if (!fs::exists(aside) || fs::exists(aside / kReplaced)) return std::nullopt;
  const std::set<Path> copies = named_in(aside, kOldCopy);
  if (copies.empty()) return std::nullopt;
  const Path& newest = *copies.rbegin();
  const bool is_whole =
      fs::exists(newest / kIdentity) && fs::exists(newest / kLog) && !stores_in(newest).empty();
  return is_whole ? std::optional(newest) : std::nullopt;
}

}  // namespace

void DataFolder::note_parting(const consensus::Parting& parting) const {
  or_stop(folder_ / kParting, [&] { write_sealed(folder_ / kParting, codec::encode(parting)); });
}

std::optional<consensus::Parting> DataFolder::parting() const {
  return read_if_whole<consensus::Parting>(folder_ / kParting);
}

void DataFolder::note_listed(const consensus::Listed& listed) const {
  write_sealed(folder_ / kListed, codec::encode(listed));
}

std::optional<consensus::Listed> DataFolder::listed() const {
  return read_if_whole<consensus::Listed>(folder_ / kListed);
}

void DataFolder::forget_parting() const {
  fs::remove(folder_ / kParting);
  sync_folder(folder_);
}

// The start that noted a parting may have ended before it wrote this.
void DataFolder::fence(Term promotion) {
  recovered_.hard_state.promotion = std::max(recovered_.hard_state.promotion, promotion);
  log_->write(std::array{consensus::WriteBatch{.hard_state = recovered_.hard_state}});
}

void DataFolder::put_off(const consensus::Parting& parting) {
  fence(parting.promotion);
  forget_parting();
}

unsigned DataFolder::tries_of(const consensus::Parting& parting) const {
  const auto parted = read_if_whole<Parted>(folder_ / kParted);
  return parted && parted->parting.term() == parting.term() ? parted->tries : 0;
}

void DataFolder::give_up(const consensus::Parting& parting) {
  mutex_.assume_held();  // It is still opening.
  const unsigned tries = tries_of(parting);
  if (tries == 0) fs::remove_all(incoming_folder());  // A later one is of the new history.
  if (has_lost_store_ || recovered_.store.index > parting.kept) {
    recovered_.hard_state.known_bad = true;  // In case it is taken back.
    fence(parting.promotion);
    write_sealed(folder_ / kParted,
                 codec::encode(Parted{parting, tries + 1, !has_lost_store_ && !parting.forced}));
    log_.reset();
    store_.reset();
    KeptLog::delete_all_in(folder_ / kLog);
    const Path old = folder_ / kOldCopy;
    if (!fs::exists(old)) {  // Else a crash came just here, and the rest has been set aside as damaged.
      make_folder(old);
      for (const Path& part : server_data_in(folder_)) rename_durably(part, old / part.filename());
    }
    set_aside(folder_, {old});
    start_empty(parting.promotion);
    recovered_.hard_state.keeps_fence = parting.keeps_fence.value;
    fence(parting.promotion);
  } else {
    const std::array cut{cut_for(parting, recovered_, log_->read(parting.kept, parting.kept))};
    const uint64_t origin = this->origin();
    fs::remove(folder_ / kRoster);
    log_->write(cut);
    log_.reset();
    store_.reset();
    recovered_ = {.witness = recovered_.witness};
    open_parts();
    if (recovered_.store.index) write_roster(recovered_.store, origin);
  }
  log_has_been_whole_ = false;
  forget_parting();
}

std::optional<consensus::Parting> DataFolder::parting_of_old_copy() const {
  const auto parted = read_if_whole<Parted>(folder_ / kParted);
  if (!parted || !parted->can_be_undone || !old_copy_in(folder_)) return std::nullopt;
  return parted->parting;
}

void DataFolder::take_back_old_copy() const {
  or_stop(folder_ / kTakenBack, [&] {
    if (const std::optional<Path> old = old_copy_in(folder_)) rename_durably(*old, folder_ / kTakenBack);
  });
}

// A crash may come anywhere. The identity moves first, and only once the new parts are gone.
void DataFolder::finish_taking_back() const {
  const Path old = folder_ / kTakenBack;
  if (!fs::exists(old)) return;
  if (fs::exists(old / kIdentity)) {
    for (const Path& part : server_data_in(folder_)) fs::remove_all(part);
    fs::remove(folder_ / kRoster);
    sync_folder(folder_);
  }
  for (const Path& part : server_data_in(old)) rename_durably(part, folder_ / part.filename());
  fs::remove_all(old);
}

// Two histories may have epochs of one number, but no two promotions have the same second.
Path DataFolder::lost_writes_file(Term forced) const {
  const std::tm time = fmt::gmtime(std::chrono::system_clock::to_time_t(consensus::time_of_forced(forced)));
  return folder_ / fmt::format("{}{:%Y%m%dT%H%M%SZ}.txt", kLostWritesPrefix, time);
}

std::vector<Path> DataFolder::lost_writes_files() const {
  const std::set<Path> found = named_in(folder_, kLostWritesPrefix);
  return {found.begin(), found.end()};
}

}  // namespace larch::storage
