#pragma once

#include <filesystem>

namespace larch::gateway {

// An empty file, whose name tells the agent's next start something. Only the agent's user may list its
// folder. Logs the first failure.
bool make_note(const std::filesystem::path& note);

}  // namespace larch::gateway
