#pragma once

#include <string_view>

// A courier is a short-lived child that writes up to PIPE_BUF bytes for this process.
// So they leave though this process is killed, and this process needn't block with them.
// The engine never sees it. All but await_all() need signals postponed, and may be called in a handler.
namespace larch::gtm::courier {

// It writes once it is released or this process has died, and after any earlier one. False if there is none
// to be had.
bool hire(int descriptor, std::string_view bytes);
// These two are for the last that was hired.
// Returns once it has ended, or is stuck at a terminal that has no room. Gives what it will never write.
std::string_view release();
void dismiss();  // It writes nothing.

bool are_any_at_work();
bool await_all();  // False if a signal has broken the wait.

}  // namespace larch::gtm::courier
