#pragma once

#include <cstdint>
#include <string>

namespace larch::gtm {

// Each frame of M's stack starts with the address of its routine's header.
inline uintptr_t header_of(uintptr_t frame) {
  return frame == 0 ? 0 : *reinterpret_cast<const uintptr_t*>(frame);  // NOLINT(performance-no-int-to-ptr)
}

// By the kernel, which fails at a bad address where a plain read would end the process.
bool copy_from(uintptr_t address, void* into, size_t size);

// For operators only. Empty if it can't be found.
std::string routine_named_by(uintptr_t header);

}  // namespace larch::gtm
