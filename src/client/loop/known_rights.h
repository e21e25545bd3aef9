#pragma once

#include <deque>

#include "rights/rights.h"

namespace larch::client {

// The rights that this client's agents have lately had. The servers refuse a commit whose reads were made
// under others than the present ones, as they can't tell whether the difference matters. This can.
class KnownRights {
 public:
  void set_present(const RightsPtr& rights);
  // Until the next of those. A limited agent names its rights only after a new connection's first requests.
  void doubt_present() { is_present_sure_ = false; }
  // Marks it as read under the present rights, if those show the same of all that it has read.
  void renew(Commit& commit) const;

 private:
  static constexpr size_t kMost = 16;

  bool shows_the_same(const ReadSpans::Unpacked& reads, RightsMark earlier) const;

  std::deque<std::pair<RightsMark, RightsPtr>> known_{{kNoLimit, nullptr}};  // The present ones are last.
  bool is_present_sure_ = false;
};

}  // namespace larch::client
