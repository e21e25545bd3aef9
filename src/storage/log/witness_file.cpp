#include "storage/log/witness_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/log.h"
#include "consensus/options.h"

namespace larch::storage {
namespace {

template <class Record>
struct Slot {
  static_assert(std::has_unique_object_representations_v<Record>);

  uint64_t sequence;
  Record record;
  uint64_t checksum;  // Of the rest.

  uint64_t checksum_with(uint64_t seed) const {
    return XXH3_64bits_withSeed(this, offsetof(Slot, checksum), seed);
  }
};

// Written in turn.
template <class Record>
struct TwoSlots {
  std::array<Slot<Record>, 2> slots;

  // All zero, if there is none.
  Slot<Record> newest(uint64_t seed) const {
    Slot<Record> found{};
    for (const Slot<Record>& slot : slots) {
      if (slot.checksum == slot.checksum_with(seed) && slot.sequence > found.sequence) found = slot;
    }
    return found;
  }

  uint64_t checksum_of(uint64_t sequence) const { return slots[sequence % slots.size()].checksum; }
  bool has(uint64_t checksum) const {
    return std::ranges::count(slots, checksum, &Slot<Record>::checksum) > 0;
  }

  void write(uint64_t sequence, const Record& record, uint64_t seed) {
    Slot<Record> slot{sequence, record, 0};
    slot.checksum = slot.checksum_with(seed);
    slots[sequence % slots.size()] = slot;
  }
};

struct LogPromises {
  Term term;
  ServerId vote;
  consensus::EntryId last;
};

struct Admissions {
  consensus::Admission own;
  consensus::Admission everyone;
  std::array<consensus::Roll::Line, consensus::Roll::kMostLines> lines;  // The unused are zero.
};

using Servers = std::array<ServerId, consensus::kMaxMembers>;  // The unused are zero.

struct Forced {
  Term term;
  Servers present;
  consensus::Promises disk;
};

Servers packed(const std::vector<ServerId>& ids) {
  Servers servers{};
  LARCH_CHECK(ids.size() <= servers.size());
  std::ranges::copy(ids, servers.begin());
  return servers;
}

std::vector<ServerId> unpacked(const Servers& servers) {
  return {servers.begin(), std::ranges::find(servers, ServerId{})};
}

template <class Record>
Record* map(const Path& path) {
  // Not by a descriptor that has a lock, which the mapping could keep beyond a killed process.
  const File file(path, O_RDWR | O_CREAT | O_NOFOLLOW);
  if (const uint64_t size = file.size(); size < sizeof(Record))
    file.write(size, std::string(sizeof(Record) - size, '\0'));
  void* mapped = ::mmap(nullptr, sizeof(Record), PROT_READ | PROT_WRITE, MAP_SHARED, file.descriptor(), 0);
  file.check(mapped != MAP_FAILED, "map");
  return static_cast<Record*>(mapped);
}

}  // namespace

bool is_in_memory(const Path& folder) {
  struct statfs info {};
  return ::statfs(folder.c_str(), &info) == 0 && (info.f_type == TMPFS_MAGIC || info.f_type == RAMFS_MAGIC);
}

Path witness_path(const Path& folder, std::string_view cluster, ServerId server) {
  return folder / fmt::format("{}-{}.witness", cluster, server.value);
}

struct WitnessFile::Layout {
  TwoSlots<LogPromises> log;
  TwoSlots<consensus::DepositMark> deposited;
  TwoSlots<Index> committed;
  TwoSlots<OutsideClocks> clocks;
  TwoSlots<Admissions> admissions;
  TwoSlots<Forced> forced;
};

WitnessFile::WitnessFile(const Path& path, const std::string& boot_id, const OutsideClocks& now)
    : seed_(XXH3_64bits(boot_id.data(), boot_id.size())), lock_(path, O_RDWR | O_CREAT | O_NOFOLLOW) {
  if (::flock(lock_.descriptor(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(
        fmt::format("this server is already running on this machine: another process has {}", path.string()));
  }
  file_ = map<Layout>(path);
  found_leap_ = !still_counts(now);
  if (found_leap_) {
    log::warning("this machine has stood still, so its disk must be vouched for again");
    *file_ = {};
    still_counts(now);
  }
  const Slot<Forced> forced = file_->forced.newest(seed_);
  forcing_sequence_ = forced.sequence;
  found_forcing_ = {{unpacked(forced.record.present), forced.record.term}, forced.record.disk};
  const auto [sequence, log, checksum] = file_->log.newest(seed_);
  sequence_ = sequence;
  if (sequence == 0) return;
  found_ = {log.term, log.vote, log.last, file_->deposited.newest(seed_).record,
            std::min(file_->committed.newest(seed_).record, log.last.index)};
  const Admissions admissions = file_->admissions.newest(seed_).record;
  found_->admission = admissions.own;
  found_->roll = {admissions.everyone,
                  {admissions.lines.begin(),
                   std::ranges::find(admissions.lines, ServerId{}, &consensus::Roll::Line::server)}};
}

bool WitnessFile::still_counts(const OutsideClocks& now) {
  const auto [sequence, last, checksum] = file_->clocks.newest(seed_);
  if (sequence != 0 && now.leapt_since(last)) return false;
  file_->clocks.write(sequence + 1, now, seed_);
  return true;
}

WitnessFile::~WitnessFile() {
  ::munmap(file_, sizeof(Layout));
  if (mirror_ != nullptr) ::munmap(mirror_, sizeof(Mirror));
}

// A checksum covers its record's number.
WitnessFile::Mirror WitnessFile::mirror_image() const {
  return {file_->log.checksum_of(sequence_), file_->forced.checksum_of(forcing_sequence_)};
}

void WitnessFile::check_against(const std::optional<Path>& folder_in_memory) {
  if (folder_in_memory) {
    struct stat info {};
    lock_.check(::fstat(lock_.descriptor(), &info) == 0, "examine");
    mirror_ =
        map<Mirror>(*folder_in_memory / fmt::format("{}.{}", lock_.path().filename().string(), info.st_ino));
  }
  // The last start may have died between a record and its mirror.
  if (mirror_ == nullptr || !file_->log.has(mirror_->witness) || !file_->forced.has(mirror_->forcing)) {
    if (found_)
      log::warning("{} is on a disk and may be old, so this server must be vouched for again",
                   lock_.path().string());
    *file_ = {.clocks = file_->clocks};
    sequence_ = forcing_sequence_ = 0;
    found_.reset();
    found_forcing_ = {};
  }
  if (mirror_ != nullptr) *mirror_ = mirror_image();
}

std::string WitnessFile::this_boot() { return File("/proc/sys/kernel/random/boot_id", O_RDONLY).read(0, 64); }

void WitnessFile::write(const consensus::Witness& witness) {
  Admissions admissions{witness.admission, witness.roll.everyone, {}};
  LARCH_CHECK(witness.roll.lines.size() <= admissions.lines.size());
  std::ranges::copy(witness.roll.lines, admissions.lines.begin());
  LARCH_CHECK(witness.committed <= witness.last.index);
  file_->admissions.write(++sequence_, admissions, seed_);
  file_->deposited.write(sequence_, witness.deposited, seed_);
  file_->log.write(sequence_, {witness.term, witness.vote, witness.last}, seed_);
  file_->committed.write(sequence_, witness.committed, seed_);
  if (mirror_ != nullptr) *mirror_ = mirror_image();
}

void WitnessFile::write_forcing(const consensus::HeldForcing& held) {
  file_->forced.write(++forcing_sequence_, {held.forcing.term, packed(held.forcing.present), held.disk},
                      seed_);
  if (mirror_ != nullptr) *mirror_ = mirror_image();
}

}  // namespace larch::storage
