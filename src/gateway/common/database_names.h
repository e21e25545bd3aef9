#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

// The file that a directory from `larch gtm-env` names. It tells where it was made and for which agent, so
// that another cluster's directory is not taken for this one's.
namespace larch::gateway {

// The library puts this in place of the default name, in a directory that may be any cluster's.
inline constexpr std::string_view kUnmarkedDatabase = "/larch-for/unknown/larch.dat";

// Each of these is a part of such a name.
struct NameMark {
  static NameMark of(const std::string& text);
  static std::optional<NameMark> of_path(const std::filesystem::path& socket);  // If its folder is there.

  bool is_in(std::string_view name) const;

  std::string text;
};

// M takes the variable out of the name if it is empty, as it is only in a shell of that folder.
std::string made_database_name(const NameMark& folder, std::string_view variable, const NameMark& agent);
bool is_made_database_name(std::string_view name);
// Whether it was made for the agent that has this socket.
bool is_made_for_agent(std::string_view name, const std::filesystem::path& socket);

}  // namespace larch::gateway
