#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "tree/operations.h"

namespace larch::client {

// Updates that have yet to be sent, and what reads would answer after them.
class UnsentUpdates {
 public:
  // The database's answer to a read. It may throw, to give up.
  using Base = absl::FunctionRef<const Result&(const Read&)>;

  void add(Update update);
  const std::vector<Update>& updates() const { return updates_; }

  bool touches(const Key& key, bool or_below) const;  // Whether they may change its value, or its subtree.

  // Answers a checked read as of the first `count` updates, and asks `base` no more than it must.
  // A page may be short or empty though more follows. Throws Error if an update that it needs would fail.
  Result evaluate(const Read& read, size_t count, Base base) const;

 private:
  class View;

  std::vector<Update> updates_;
  std::map<std::string, std::vector<size_t>, std::less<>> positions_;  // Of the updates of each key.
};

}  // namespace larch::client
