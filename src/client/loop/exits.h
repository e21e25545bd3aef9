#pragma once

#include <memory>

// Finishes the program's callbacks before exit() destroys the statics that they may use. To hold them back
// instead would hang a destructor that waits for one, while its sessions kept their locks.
namespace larch::client {

class Completions;

// A program's threads inherit the name of its file, which has no slash.
inline constexpr const char* kThreadName = "larch/client";

// One of another name. That for callbacks counts only while it has or awaits one, since a program can live on
// in those. It can miss a thread while another ends.
bool may_have_program_thread();
bool has_program_ended();  // By that, a moment ago, though the process has not.

// When a client is made.
void watch_for_exit();
// With signals held back. False if the exit has already begun.
bool finish_at_exit(std::weak_ptr<Completions> completions);

}  // namespace larch::client
