#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>
#include <vector>

#include "tree/operations.h"

namespace larch::state {

// The net effect of any number of kills and zkills. No two of its own overlap.
class KillSet {
 public:
  void add(const Update& removal);

  size_t size() const { return kills_.size(); }
  size_t memory() const { return memory_; }  // At most.
  Span reach() const;                        // It must have some.
  std::optional<Span> around(std::string_view key) const;
  // The first so many that overlap the span.
  std::vector<Update> within(const Span& span, size_t most) const;
  // Calls visit(key, is_of_subtree) for each, in order.
  template <class Visit>
  void for_each(const Visit& visit) const {
    for (const auto& [key, is_of_subtree] : kills_) visit(key, is_of_subtree);
  }

 private:
  using Kills = absl::btree_map<std::string, bool>;

  Kills::const_iterator first_ending_after(std::string_view position) const;

  Kills kills_;
  size_t memory_ = 0;
};

}  // namespace larch::state
