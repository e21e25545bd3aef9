#pragma once

#include <string_view>

#include "base/time.h"

// The library's logic is process.cpp, locks/conversation.cpp, and most of `runs` and `transactions`. It hooks
// nothing and makes no system call, so that the simulator can run it. It reaches its process only through:
//   checkpoints and rewinds   rewind/rewind.h, rewind/alarm.h
//   M's state and errors      engine/interpreter.h, locks/lock_commands.h, transactions/handlers.h
//   signals and timers        engine/signals.h, guards/interrupts.h, transactions/{time_limit,long_turn}.h
//   the cluster               client/client.h
//   clocks and output         BootClock, runs/courier.h, and what follows
// Those are bound by the linker, so they cost no indirect call. tests/sim/m has the other implementation.
namespace larch::gtm {

Duration wall_clock();
Duration clock_resolution();  // Of the reading that the engine is about to make.
Duration processor_time();    // Of the engine's thread.
Duration time_to_alarm();     // Zero if none is set.
void sleep_for(Duration span);

bool can_hold_output(int descriptor);  // Whether a little that is written later will surely fit.
// How much a write could now give it without a wait. None for a file or a local socket, or if the reader has
// gone.
size_t room_in_link(int descriptor);
bool is_link(int descriptor);  // A terminal, a pipe or a socket.
bool is_terminal(int descriptor);
bool is_full(int descriptor);
bool has_peer_finished(int descriptor);  // It will send no more, though it may still read.
// False if the device fails, or blocks once the process has been told to stop.
[[nodiscard]] bool write_fully(int descriptor, std::string_view bytes);

}  // namespace larch::gtm
