#pragma once

// For a preloaded library, and once in it. The C library has no function for the kernel's asynchronous writes
// and syncs, so this stands in for syscall().
#include <dlfcn.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdarg>

// Sees each call before the kernel does, and may change it. Returns an error number to refuse it, or else
// zero.
int before_aio(iocb& call);

// NOLINTBEGIN(misc-definitions-in-headers,google-runtime-int,readability-inconsistent-declaration-parameter-name)
extern "C" long syscall(long number, ...) noexcept {
  static std::atomic<long (*)(long, ...)> real;  // With no guard, whose wait would come back here.
  if (real == nullptr) real = reinterpret_cast<long (*)(long, ...)>(dlsym(RTLD_NEXT, "syscall"));
  std::array<void*, 6> each{};
  va_list arguments;
  va_start(arguments, number);
  for (void*& argument : each) argument = va_arg(arguments, void*);
  va_end(arguments);
  if (const int error = number == SYS_io_submit ? before_aio(**static_cast<iocb**>(each[2])) : 0) {
    errno = error;
    return -1;
  }
  return real.load()(number, each[0], each[1], each[2], each[3], each[4], each[5]);
}
// NOLINTEND(misc-definitions-in-headers,google-runtime-int,readability-inconsistent-declaration-parameter-name)
