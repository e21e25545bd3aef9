#pragma once

#include <functional>
#include <utility>

#include "client/client.h"

namespace larch::gtm {

// Sends updates in as few atomic groups as they fit in. If one fails, the call throws Error.
class Groups {
 public:
  explicit Groups(std::function<Result(Command)> execute) : execute_(std::move(execute)) {}

  void add(Update update) {
    const size_t bytes = bytes_of(update);
    if (group_.updates.size() == kMaxAtomicSteps || bytes_ + bytes > kMaxAtomicBytes) send();
    bytes_ += bytes;
    group_.updates.push_back(std::move(update));
  }

  bool empty() const { return group_.updates.empty(); }
  Atomic take() { return std::exchange(group_, {}); }  // The last one.

 private:
  void send() {
    bytes_ = 0;
    if (!group_.updates.empty()) or_throw(execute_(take()));
  }

  std::function<Result(Command)> execute_;
  Atomic group_;
  size_t bytes_ = 0;
};

}  // namespace larch::gtm
