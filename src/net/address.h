#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace larch::net {

struct HostPort {
  std::string host;  // A name or a number, without brackets.
  uint16_t port = 0;
};

// Accepts host:port and [IPv6]:port. Throws std::invalid_argument.
HostPort parse_address(std::string_view address);

// From a name to its numbers. It may block for long, and throws if there are none.
using LookUp = std::function<std::vector<HostPort>(const HostPort& name)>;
std::vector<HostPort> ask_the_system(const HostPort& name);

// Anything with a slash or without a colon names a Unix socket.
bool is_socket_path(std::string_view address);

}  // namespace larch::net
