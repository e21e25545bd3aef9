#pragma once

#include <string>

namespace larch::gtm {

// A line for a person. It is written to standard error, or to the system's
// log if that is a socket: under inetd, the client would take it for a part of its reply.
void give_notice(const std::string& line);

}  // namespace larch::gtm
