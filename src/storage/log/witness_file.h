#pragma once

#include <optional>
#include <string>

#include "consensus/log/disk.h"
#include "storage/files/file.h"
#include "storage/log/outside_clocks.h"

namespace larch::storage {

bool is_in_memory(const Path& folder);
Path witness_path(const Path& folder, std::string_view cluster, ServerId server);

// Raft's witness, in a mapped file that is never synced. It outlasts the process, but counts only for one
// boot, and only until the machine seems to have been put back to a snapshot.
class WitnessFile {
 public:
  // Throws std::runtime_error if another process has it.
  explicit WitnessFile(const Path& path, const std::string& boot_id = this_boot(),
                       const OutsideClocks& now = OutsideClocks::read());
  WitnessFile(const WitnessFile&) = delete;
  WitnessFile& operator=(const WitnessFile&) = delete;
  ~WitnessFile();

  static std::string this_boot();

  // For a file on a disk, which could be put back with the data. It then counts only if a second file, in
  // that folder, shows that its records are the last that were written. Call it before any write.
  void check_against(const std::optional<Path>& folder_in_memory);

  // What the file held when it was opened, if that still counts.
  const std::optional<consensus::Witness>& found() const { return found_; }
  const consensus::HeldForcing& found_forcing() const { return found_forcing_; }
  bool found_leap() const { return found_leap_; }  // Of the clocks, since the last process.
  // These make no system call. If the process dies midway, the previous record stands.
  void write(const consensus::Witness& witness);
  void write_forcing(const consensus::HeldForcing& held);
  // Any one thread's call, several times a second. False if the clocks have leapt: then nothing that this
  // process remembers can be trusted, and the next to open the file finds no witness.
  bool still_counts(const OutsideClocks& now);

 private:
  struct Layout;
  struct Mirror {
    uint64_t witness;
    uint64_t forcing;
  };

  Mirror mirror_image() const;

  const uint64_t seed_;  // Of the checksums, from the boot id.
  const File lock_;
  Layout* file_ = nullptr;
  Mirror* mirror_ = nullptr;
  bool found_leap_ = false;
  uint64_t sequence_ = 0;
  uint64_t forcing_sequence_ = 0;
  std::optional<consensus::Witness> found_;
  consensus::HeldForcing found_forcing_;
};

}  // namespace larch::storage
