#pragma once

#include <optional>
#include <string>

#include "consensus/disk.h"
#include "storage/file.h"

namespace larch::storage {

// Raft's witness, in a mapped file that is never synced. It outlasts the process but counts for one boot
// only.
class WitnessFile {
 public:
  explicit WitnessFile(const Path& path, const std::string& boot_id = this_boot());
  WitnessFile(const WitnessFile&) = delete;
  WitnessFile& operator=(const WitnessFile&) = delete;
  ~WitnessFile();

  static std::string this_boot();

  // What the file held when it was opened, if that was written during this boot.
  const std::optional<consensus::Witness>& found() const { return found_; }
  // Makes no system call. If the process dies midway, the previous witness stands.
  void write(const consensus::Witness& witness);

 private:
  struct Layout;

  const uint64_t seed_;  // Of the checksums, from the boot id.
  Layout* file_ = nullptr;
  uint64_t sequence_ = 0;
  std::optional<consensus::Witness> found_;
};

}  // namespace larch::storage
