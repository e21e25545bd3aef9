#pragma once

#include <optional>

#include "gtm/library/process.h"

namespace larch::gtm {

// GT.M's MERGE asks for $DATA of its source, and then reads and sets each node. This takes those requests. A
// copy within Larch becomes one merge, and the sets of any other become as few atomic groups as they fit in.
class Merging {
 public:
  explicit Merging(Process& process) : process_(process) {}

  Result read(const Read& read);
  Result update(Update update);
  // Returns whether it has sets to send. It does that for the next read, whose reply can carry an error.
  bool end();

 private:
  Result read_start();
  Result send_group();

  Process& process_;
  std::optional<Key> source_;  // If that is in Larch.
  Key last_read_;
  std::optional<Result> first_;  // The source's first node as $DATA found it, until the engine has read it.
  bool is_copied_ = false;
  Atomic group_;
  size_t group_bytes_ = 0;
  bool has_ended_ = false;
};

void intercept_merges(Process& process);
// The MERGE that the engine is in the middle of, or null.
Merging* running_merge();

}  // namespace larch::gtm
