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
    make_room(1, bytes_of(update));
    group_.updates.push_back(std::move(update));
  }

  // Its group fails as `condition_failed` if the node has a value already, or if `witness` has none.
  void add_if_new(Set set, const Key& witness) {
    make_room(3, witness.bytes.size() + 2 * set.key.bytes.size() + set.value.size());
    if (group_.conditions.empty() || witness != last_witness_) {
      group_.conditions.push_back({witness, Test::has_value});
      last_witness_ = witness;
    }
    group_.conditions.push_back({set.key, Test::no_value});
    group_.updates.emplace_back(std::move(set));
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
  Key last_witness_;
  size_t bytes_ = 0;
};

}  // namespace larch::gtm
