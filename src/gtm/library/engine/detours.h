#pragma once

#include <array>
#include <cstdint>
#include <functional>

namespace larch::gtm {

// A call that is on its way, as the stub saved it. A hook may change where it goes, and its arguments.
struct Call {
  void* target;
  std::array<uintptr_t, 6> registers;
  std::array<uintptr_t, 2> scratch;
  uintptr_t frame;  // If M code made the call, its place in M's own stack, but stale after a plain DO.
  uintptr_t return_address;

  // Of those that are integers or pointers, from 0.
  template <class T>
  T& argument(size_t index) {
    uintptr_t* word =
        index < registers.size() ? &registers[index] : &return_address + 1 + (index - registers.size());
    return *reinterpret_cast<T*>(word);
  }
  void skip();
};

// It may raise an error of the engine's, which runs no destructor.
using Hook = std::function<void(Call&)>;

// Returns code that runs the hook and then goes on to `target`, whatever its arguments.
void* detour(void* target, Hook hook);
// The same, where all that is wanted is each call's return address, and the calls are too many for a hook.
// There can be only one.
void* noting_caller(void* target, uintptr_t& caller);

}  // namespace larch::gtm
