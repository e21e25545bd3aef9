#pragma once

#include <functional>
#include <utility>

#include "client/client.h"

namespace larch::gtm {

// Sends sets and kills in as few atomic groups as they fit in. If one fails, the call throws Error.
class Groups {
 public:
  explicit Groups(std::function<Result(Command)> execute) : execute_(std::move(execute)) {}

  void add(Update update) {
    const auto* set = std::get_if<Set>(&update);
    const size_t bytes = key_of(update).bytes.size() + (set != nullptr ? set->value.size() : 0);
    if (group_.updates.size() == kMaxAtomicSteps || bytes_ + bytes > kMaxAtomicBytes) send();
    bytes_ += bytes;
    group_.updates.push_back(std::move(update));
  }

  bool empty() const { return group_.updates.empty(); }
  Atomic take() { return std::exchange(group_, {}); }  // The last one, in place of send().

  void send() {
    bytes_ = 0;
    if (!group_.updates.empty()) or_throw(execute_(take()));
  }

 private:
  std::function<Result(Command)> execute_;
  Atomic group_;
  size_t bytes_ = 0;
};

}  // namespace larch::gtm
