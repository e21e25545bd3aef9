#pragma once

#include <atomic>
#include <thread>

#include "storage/data_folder.h"

namespace larch::storage {

// Reads every table of a server's store from the disk about once a day, and a small store's more often. It
// mends bad blocks before they add up, and gives parity to tables that came without. A restart loses little
// of a pass.
class Scrubber {
 public:
  explicit Scrubber(DataFolder& folder);

  uint64_t bytes_read() const { return bytes_read_; }
  uint64_t passes() const { return passes_; }

 private:
  void run(const std::stop_token& stop);
  void make_pass(const std::stop_token& stop);
  // False if another store has taken that one's place, or the scrub is paused.
  bool check(const Path& store, const CheckpointFile& table, uint64_t bytes_per_second,
             const std::stop_token& stop);

  DataFolder& folder_;
  std::atomic<uint64_t> bytes_read_ = 0;
  std::atomic<uint64_t> passes_ = 0;
  std::jthread thread_;
};

}  // namespace larch::storage
