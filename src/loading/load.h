#pragma once

#include <functional>

#include "client/client.h"
#include "extract/parser.h"

namespace larch::loading {

// Told the count so far, after each batch or page.
using OnProgress = std::function<void(uint64_t nodes)>;

// The batches in flight, which other sessions' writes may have to wait behind.
enum class Pace : uint8_t { gentle = 2, fast = 16 };

// Stores the nodes of a ZWR or GO extract in the file's order, and returns their count.
// If it can't store all, it throws Error with the line, the cause and how much was stored.
uint64_t load(Session& session, extract::Parser& parser, Pace pace, const OnProgress& on_progress);
Error bad_line(const extract::Parser& parser, const std::exception& cause, uint64_t loaded);  // That error.

}  // namespace larch::loading
