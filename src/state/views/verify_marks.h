#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "state/entry.h"
#include "state/options.h"
#include "state/store.h"

namespace larch::state {

// A hash of the tree and of the state machine's rows, in hexadecimal. It does not depend on which rows have
// been folded. Throws Error once `stop` is requested. With landmarks, it uses up to half the cores.
std::string digest_of(Reader& store, const std::stop_token& stop = {},
                      const std::vector<std::string>& landmarks = {});

// The store as it was at the last few MarkForVerify entries. Not stored: a restart loses them.
class VerifyMarks {
 public:
  void add(VerifyToken token, Store& store, ClusterTime now);
  void drop_old(ClusterTime now);
  // Empty without the mark. The job must not outlive the store.
  std::function<std::string()> take_digest_job(VerifyToken token, std::stop_token stop = {});

 private:
  struct Mark {
    VerifyToken token;
    ClusterTime made{};
    Store* store = nullptr;
    std::shared_ptr<Reader> pinned;
  };

  std::deque<Mark>::iterator find(VerifyToken token);

  std::deque<Mark> marks_;
};

}  // namespace larch::state
