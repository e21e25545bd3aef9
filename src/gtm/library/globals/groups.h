#pragma once

#include <algorithm>
#include <functional>
#include <utility>

#include "client/client.h"

namespace larch::gtm {

// Sends sets and kills in as few atomic groups as they fit in. If one fails, the call throws Error.
class Groups {
 public:
  explicit Groups(std::function<Result(Command)> execute) : execute_(std::move(execute)) {}

  void add(Update update) {
    make_room(1, bytes_of(update));
    group_.updates.push_back(std::move(update));
  }

  // They go in one group, which fails as `condition_failed` unless the node has a value.
  void add_if_there(const Key& node, std::vector<Update> updates) {
    size_t bytes = node.bytes.size();
    for (const Update& update : updates) bytes += bytes_of(update);
    make_room(updates.size() + 1, bytes);
    if (group_.conditions.empty() || group_.conditions.back().key != node)
      group_.conditions.push_back({node, Test::has_value});
    std::ranges::move(updates, std::back_inserter(group_.updates));
  }

  bool empty() const { return group_.updates.empty(); }
  Atomic take() { return std::exchange(group_, {}); }  // The last one, in place of send().

  void send() {
    bytes_ = 0;
    if (!group_.updates.empty()) or_throw(execute_(take()));
  }

 private:
  void make_room(size_t steps, size_t bytes) {
    if (group_.conditions.size() + group_.updates.size() + steps > kMaxAtomicSteps ||
        bytes_ + bytes > kMaxAtomicBytes)
      send();
    bytes_ += bytes;
  }

  std::function<Result(Command)> execute_;
  Atomic group_;
  size_t bytes_ = 0;
};

}  // namespace larch::gtm
