#pragma once

#include <array>
#include <vector>

#include "wire/session_messages.h"

namespace larch::server {

// What commits have lately set their nodes to. Only the state machine can tell that a guess is right, but
// with this the leader can refuse most wrong ones. Those would hold up claims and mislead their holders.
class RecentValues {
 public:
  void on_logged(Instant now, InputNumber input, const wire::Request& request);
  void take_back(InputNumber input) { failed_.at(input.value % failed_.size()) = input; }
  const Condition* first_wrong(Instant now, SessionId session, const std::vector<Condition>& guesses) const;

 private:
  struct Slot {
    size_t key_hash = 0;
    size_t value_hash = 0;
    SessionId writer;
    InputNumber input;
    Instant until;
  };

  std::vector<Slot> slots_;  // None until the term's first guess.
  std::array<InputNumber, 1024> failed_{};
};

}  // namespace larch::server
