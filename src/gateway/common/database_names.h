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

// `gtm-env` sets these to the value that it gives GTCM_0, and to the word of the agent's mark.
inline constexpr const char* kAddressVariable = "larch_gtm_address";
inline constexpr const char* kMarkVariable = "larch_gtm_mark";

// Each of these is a part of such a name.
struct NameMark {
  static NameMark of(const std::string& text);
  static std::optional<NameMark> of_path(const std::filesystem::path& socket);  // If its folder is there.
  static NameMark of_port(uint16_t port);

  bool is_in(std::string_view name) const;
  std::string word() const;  // It is not taken for the mark, wherever it stands in a name.

  std::string text;
};

// M takes the variable out of the name if it is empty, as it is only in a shell of that folder.
std::string made_database_name(const NameMark& folder, std::string_view variable, const NameMark& agent);
bool is_made_database_name(std::string_view name);
// Whether the process that sent it was set up for its folder or its agent, and has not been pointed
// elsewhere.
bool is_made_for_sender(std::string_view name);
// Whether it was made for the agent that has this socket and this port.
bool is_made_for_agent(std::string_view name, const std::filesystem::path& socket, uint16_t port);

}  // namespace larch::gateway
