#include "net/address.h"

#include <fmt/core.h>

#include <charconv>
#include <stdexcept>

namespace larch::net {

HostPort parse_address(std::string_view address) {
  const auto refuse = [&](std::string_view cause) {
    return std::invalid_argument(fmt::format("\"{}\" is not HOST:PORT: {}", address, cause));
  };
  const size_t colon = address.rfind(':');
  if (colon == std::string_view::npos) throw refuse("it has no port");

  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    throw refuse("an IPv6 address needs brackets");
  }
  if (host.empty() || host.find_first_of("/ \t\r\n") != std::string_view::npos) {
    throw refuse("the host is not a name or a number");
  }

  HostPort parsed{.host = std::string(host)};
  const std::string_view port = address.substr(colon + 1);
  const auto [end, error] = std::from_chars(port.begin(), port.end(), parsed.port);
  if (error != std::errc() || end != port.end()) throw refuse("the port is not a number up to 65535");
  return parsed;
}

bool is_socket_path(std::string_view address) {
  return address.find('/') != std::string_view::npos || address.find(':') == std::string_view::npos;
}

}  // namespace larch::net
