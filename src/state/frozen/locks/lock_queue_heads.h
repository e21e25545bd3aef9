#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string_view>

#include "state/locks/ruling.h"

namespace larch::state::old {

// The first ticket in the queue of each awaited name, kept so that a search steps over no later queues.
class QueueHeads {
 public:
  QueueHeads();
  QueueHeads(QueueHeads&& other) noexcept;
  ~QueueHeads();

  void set(std::string_view name, Ticket first);  // The name is not copied.
  void erase(std::string_view name);

  // Calls `test` in collation order, for the name and its descendants whose queues began before the ticket,
  // until it returns true. Says whether it did.
  bool any_below(std::string_view name, Ticket before, absl::FunctionRef<bool(std::string_view)> test) const;

 private:
  struct Tree;
  std::unique_ptr<Tree> tree_;
};

}  // namespace larch::state::old
