#pragma once

#include <string_view>

namespace larch::state {

// A long jump of its wall clock restarts a server, so the log would show only an outage. The server therefore
// puts an Act with these words on the record, and archives look for them.
inline constexpr std::string_view kActOfClockJump = "note that its clock has jumped ahead";

}  // namespace larch::state
