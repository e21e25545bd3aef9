#pragma once

#include <string_view>

// A courier is a short-lived child that writes up to PIPE_BUF bytes for this process, which so needn't block
// with them. The engine never sees it. All but await_all() need signals postponed, and may be called in a
// handler.
namespace larch::gtm::courier {

// It writes after any earlier one. Returns once it has ended, or is stuck at a terminal that has no room.
// Gives what it will never write, which is all if there is none to be had.
std::string_view carry(int descriptor, std::string_view bytes);

bool are_any_at_work();
bool await_all();  // False if a signal has broken the wait.

}  // namespace larch::gtm::courier
