#pragma once

#include <cstddef>
#include <optional>

// These need jemalloc. Without it, as under a sanitizer, they do nothing.
namespace larch {

std::optional<size_t> heap_bytes();  // Allocated, and not yet freed.

// Starts a thread that gives freed pages back to the kernel. Otherwise an arena does that only while it is
// used, so each idle thread keeps what it needed at its busiest. See journal/soak.md.
void keep_trimming_heap();

}  // namespace larch
