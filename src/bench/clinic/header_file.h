#pragma once

#include "bench/clinic/known.h"
#include "bench/task.h"
#include "bench/terminal.h"

namespace larch::bench {

// Files whose records are numbered under their header's lock, as FileMan's are: `^GLOBAL(file,0)` counts the
// records `^GLOBAL(file,n,0)`.
class HeaderFiles {
 public:
  static constexpr int64_t kRequestsPerAdd = 7;

  // With `adds_may_break`, a session may have been lost between the record and the header.
  HeaderFiles(std::string_view global, int64_t files, bool adds_may_break)
      : global_(global), adds_may_break_(adds_may_break), counts_(files) {}

  // A lock, three reads, two sets and an unlock. Throws WrongAnswer if the reads disagree or are stale.
  Task<> add(Terminal& terminal, int64_t file, std::string record);

 private:
  std::string_view global_;
  bool adds_may_break_;
  KnownValues counts_;
};

}  // namespace larch::bench
