#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace larch::net {

struct HostPort {
  std::string host;  // A name or a number, without brackets.
  uint16_t port = 0;
};

// Accepts host:port and [IPv6]:port. Throws std::invalid_argument.
HostPort parse_address(std::string_view address);

// Anything with a slash or without a colon names a Unix socket.
bool is_socket_path(std::string_view address);

}  // namespace larch::net
