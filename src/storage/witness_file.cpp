#include "storage/witness_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <xxhash.h>

#include <array>
#include <system_error>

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

}  // namespace

struct WitnessFile::Layout {
  TwoSlots<LogPromises> log;
  TwoSlots<consensus::DepositMark> deposited;
};

WitnessFile::WitnessFile(const Path& path, const std::string& boot_id)
    : seed_(XXH3_64bits(boot_id.data(), boot_id.size())) {
  const File file(path, O_RDWR | O_CREAT | O_NOFOLLOW);
  if (const uint64_t size = file.size(); size < sizeof(Layout))
    file.write(size, std::string(sizeof(Layout) - size, '\0'));
  void* mapped = ::mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, file.descriptor(), 0);
  if (mapped == MAP_FAILED)
    throw std::system_error(errno, std::generic_category(), "cannot map " + path.string());
  file_ = static_cast<Layout*>(mapped);
  const auto [sequence, log, checksum] = file_->log.newest(seed_);
  sequence_ = sequence;
  if (sequence != 0) found_ = {log.term, log.vote, log.last, file_->deposited.newest(seed_).record};
}

WitnessFile::~WitnessFile() { ::munmap(file_, sizeof(Layout)); }

std::string WitnessFile::this_boot() { return File("/proc/sys/kernel/random/boot_id", O_RDONLY).read(0, 64); }

void WitnessFile::write(const consensus::Witness& witness) {
  file_->deposited.write(++sequence_, witness.deposited, seed_);
  file_->log.write(sequence_, {witness.term, witness.vote, witness.last}, seed_);
}

}  // namespace larch::storage
