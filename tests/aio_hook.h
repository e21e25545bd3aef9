#pragma once

// For a preloaded library, and once in it. The C library has no function for the kernel's asynchronous writes
// and syncs, so this stands in for syscall(). It expects one call in each submission.
#include <dlfcn.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdarg>
#include <cstdint>

// Each returns zero, or an error number. That reaches the caller as the disk's own would: with the
// completion. Called before the kernel sees a write, which it may change.
int before_aio_write(iocb& call);
// Called in place of the kernel's sync, and only once the caller collects it. One that nobody awaits does
// nothing.
int finish_aio_sync(int descriptor);

// The completion carries what is left to do: the descriptor to sync, plus one, or else the error, negated.
inline void on_aio_submitted(iocb& call) {
  if (call.aio_lio_opcode == IOCB_CMD_PWRITE) {
    call.aio_data = -static_cast<int64_t>(before_aio_write(call));
  } else if (call.aio_lio_opcode == IOCB_CMD_FDSYNC) {
    call.aio_data = call.aio_fildes + 1;
    call.aio_lio_opcode = IOCB_CMD_PWRITE;  // Of no bytes.
  }
}

inline void on_aio_collected(io_event& done) {
  const auto left = static_cast<int>(done.data);
  if (left != 0) done.res = left < 0 ? left : -finish_aio_sync(left - 1);
}

// NOLINTBEGIN(misc-definitions-in-headers,google-runtime-int,readability-inconsistent-declaration-parameter-name)
extern "C" long syscall(long number, ...) noexcept {
  static std::atomic<long (*)(long, ...)> real;  // With no guard, whose wait would come back here.
  if (real == nullptr) real = reinterpret_cast<long (*)(long, ...)>(dlsym(RTLD_NEXT, "syscall"));
  std::array<void*, 6> each{};
  va_list arguments;
  va_start(arguments, number);
  for (void*& argument : each) argument = va_arg(arguments, void*);
  va_end(arguments);
  if (number == SYS_io_submit) on_aio_submitted(**static_cast<iocb**>(each[2]));
  const long result = real.load()(number, each[0], each[1], each[2], each[3], each[4], each[5]);
  if (number == SYS_io_getevents && result > 0) on_aio_collected(*static_cast<io_event*>(each[3]));
  return result;
}
// NOLINTEND(misc-definitions-in-headers,google-runtime-int,readability-inconsistent-declaration-parameter-name)
