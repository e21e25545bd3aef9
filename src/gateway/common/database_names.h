#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

// The file that a directory from `larch gtm-env` names. It tells where it was made and for which agent, so
// that another cluster's directory is not taken for this one's.
namespace larch::gateway {

// Each of these is a part of such a name.
struct NameMark {
  static NameMark of(const std::string& text);
  static NameMark of_path(const std::filesystem::path& socket);
  static NameMark of_port(uint16_t port);

  bool is_in(std::string_view name) const;

  std::string text;
};

std::string made_database_name(const NameMark& folder, const NameMark& agent);
bool is_made_database_name(std::string_view name);
// Whether it was made for the agent that has this socket and this port.
bool is_made_for_agent(std::string_view name, const std::filesystem::path& socket, uint16_t port);

}  // namespace larch::gateway
