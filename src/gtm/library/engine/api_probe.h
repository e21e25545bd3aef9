#pragma once

#include "gtm/library/engine/engine.h"
#include "gtm/setup/settings.h"

namespace larch::gtm {

// YottaDB's C API goes round the table of operations. This finds the calls by which it locks, and by which it
// begins and ends transactions, given the table's own code for the last three. Throws std::runtime_error.
void find_api_calls(const Engine& engine, const std::array<void*, 3>& transaction_entries, Layout& layout);
// The calls of the function that does the work of that entry of the table: all, or those of one caller.
std::vector<size_t> calls_behind(const Engine& engine, void* entry, std::optional<size_t> caller = {});

}  // namespace larch::gtm
