#pragma once

#include <deque>

#include "rights/rights.h"

namespace larch::client {

// The rights that this client's agents have lately had. The servers refuse a commit whose reads were made
// under others than the present ones, as they can't tell whether the difference matters. This can.
class KnownRights {
 public:
  void set_present(const RightsPtr& rights);
  // Marks it as read under the present rights, if those let it read all that it has.
  void renew(Commit& commit) const;

 private:
  static constexpr size_t kMost = 16;

  bool is_still_readable(const ReadSpans::Unpacked& reads, RightsMark earlier) const;

  std::deque<std::pair<RightsMark, RightsPtr>> known_{{kNoLimit, nullptr}};  // The present ones are last.
};

}  // namespace larch::client
