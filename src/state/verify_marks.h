#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "state/options.h"
#include "state/store.h"

namespace larch::state {

// A hash of the tree and of the state machine's rows, in hexadecimal. It does not depend on which rows have
// been folded.
std::string digest_of(Reader& store);

// The store as it was at the last few MarkForVerify entries. Not stored: a restart loses them.
class VerifyMarks {
 public:
  void add(uint64_t token, Store& store, ClusterTime now);
  void drop_old(ClusterTime now);
  // Empty without the mark.
  std::function<std::string()> take_digest_job(uint64_t token);

 private:
  struct Mark {
    uint64_t token = 0;
    ClusterTime made{};
    std::shared_ptr<Reader> pinned;
  };

  std::deque<Mark>::iterator find(uint64_t token);

  std::deque<Mark> marks_;
};

}  // namespace larch::state
