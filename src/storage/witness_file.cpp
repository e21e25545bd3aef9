#include "storage/witness_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <xxhash.h>

#include <span>
#include <system_error>

namespace larch::storage {
namespace {

constexpr size_t kSlots = 2;

}  // namespace

struct WitnessFile::Slot {
  uint64_t sequence;
  consensus::Witness witness;
  uint64_t checksum;  // Of the rest and the boot id.
};
static_assert(std::has_unique_object_representations_v<consensus::Witness>);

WitnessFile::WitnessFile(const Path& path, std::string boot_id) : boot_id_(std::move(boot_id)) {
  constexpr size_t kBytes = kSlots * sizeof(Slot);
  const File file(path, O_RDWR | O_CREAT | O_NOFOLLOW);
  if (file.size() < kBytes) file.write(0, std::string(kBytes, '\0'));
  void* mapped = ::mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.descriptor(), 0);
  if (mapped == MAP_FAILED)
    throw std::system_error(errno, std::generic_category(), "cannot map " + path.string());
  slots_ = static_cast<Slot*>(mapped);
  for (const Slot& slot : std::span(slots_, kSlots)) {
    if (slot.checksum != checksum_of(slot) || slot.sequence <= sequence_) continue;
    sequence_ = slot.sequence;
    found_ = slot.witness;
  }
}

WitnessFile::~WitnessFile() { ::munmap(slots_, kSlots * sizeof(Slot)); }

std::string WitnessFile::this_boot() { return File("/proc/sys/kernel/random/boot_id", O_RDONLY).read(0, 64); }

void WitnessFile::write(const consensus::Witness& witness) {
  Slot slot{++sequence_, witness, 0};
  slot.checksum = checksum_of(slot);
  slots_[sequence_ % kSlots] = slot;
}

uint64_t WitnessFile::checksum_of(const Slot& slot) const {
  return XXH3_64bits_withSeed(&slot, offsetof(Slot, checksum), XXH3_64bits(boot_id_.data(), boot_id_.size()));
}

}  // namespace larch::storage
