#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/time.h"

namespace larch::gtm {

// Throws std::system_error if this user may not use the socket. One that is merely absent passes.
void check_admitted(const std::filesystem::path& agent);

// The id with which that agent greets a client, or none if it doesn't in that time. It needs no server.
std::optional<std::string> ask_for_cluster(const std::filesystem::path& agent, Duration patience);

}  // namespace larch::gtm
