#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "base/time.h"
#include "extract/parser.h"

namespace larch::bulk {

struct Options {
  std::vector<std::string> files;  // "-" is standard input.
  extract::Hints hints;
  size_t threads = 1;
  uint64_t memory_bytes = 256 << 20;  // For all threads' sorting and merging.

  // Tests shrink these, to reach the rare paths.
  uint64_t least_piece_bytes = 8 << 20;
  uint64_t table_bytes = 64 << 20;
  Duration between_saves = 1s;

  uint64_t memory_of_a_thread() const { return memory_bytes / threads; }
};

// How far a load has come. Any thread may read it.
struct Progress {
  std::atomic<uint64_t> nodes = 0;  // That have been read.
  std::atomic<bool> is_merging = false;
  // Of the files, or of the tables in this merge. There is no total for a pipe.
  std::atomic<uint64_t> bytes_done = 0;
  std::atomic<uint64_t> bytes_in_all = 0;
};

}  // namespace larch::bulk
