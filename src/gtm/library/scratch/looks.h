#pragma once

#include <map>

#include "base/time.h"
#include "tree/operations.h"

namespace larch::gtm {

// What this process found when it last looked in Larch at each of its own roots.
class Looks {
 public:
  // It holds for the rest of its run or transaction. Outside those, it holds while its cached copy does.
  struct Look {
    bool is_private = true;
    uint64_t stretch = 0;
    Provenance provenance;
    bool has_asked_for_run = false;  // Only once until it has really looked, or it might never get on.
    bool is_put_off = false;         // Its value was set with no look, so it is not to be guessed empty.
  };

  // It lasts until a call for another root.
  Look& of(std::string_view root) { return entry_of(root).look; }
  bool has(std::string_view root) const { return entries_.contains(root); }
  Page page_for(std::string_view root);

 private:
  struct Entry {
    Look look;
    bool is_one_of_many = false;
  };
  using Entries = std::map<std::string, Entry, std::less<>>;

  Entry& entry_of(std::string_view root) {
    if (last_ == entries_.end() || last_->first != root) find(root);
    return last_->second;
  }
  void find(std::string_view root);

  Entries entries_;
  Entries::iterator last_ = entries_.end();
  Instant allowance_spent_until_;
};

}  // namespace larch::gtm
