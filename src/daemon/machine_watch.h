#pragma once

#include <thread>

#include "consensus/raft.h"
#include "net/loop.h"
#include "storage/data_folder.h"

namespace larch::server {

// Runs the program anew in this process. As in a crash, nothing is flushed or closed.
[[noreturn]] void start_again(std::string_view why);

// Looks ten times a second, on a thread of its own, at what the machine does to a server: whether its disk is
// short of space or damaged, and whether it may have been put back to a snapshot. Then the program starts
// again.
class MachineWatch {
 public:
  MachineWatch(net::Loop& loop, storage::DataFolder& folder, consensus::Raft& raft);

 private:
  void check_store();
  void check_space();

  net::Loop& loop_;
  storage::DataFolder& folder_;
  consensus::Raft& raft_;
  bool store_is_flawed_ = false;
  bool short_of_space_ = false;
  Instant next_trim_;
  Instant next_freeing_;
  Instant next_look_at_scans_;
  std::jthread thread_;
};

}  // namespace larch::server
