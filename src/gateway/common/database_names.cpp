#include "gateway/common/database_names.h"

#include <fmt/core.h>

namespace larch::gateway {
namespace {

constexpr std::string_view kMadeName = "/larch-for/";

}  // namespace

NameMark NameMark::of(const std::string& text) {
  return {fmt::format("/{:016x}/", std::hash<std::string>()(text))};
}

NameMark NameMark::of_path(const std::filesystem::path& socket) {
  std::error_code ignored;  // An empty path stays empty.
  return of(std::filesystem::absolute(socket, ignored).lexically_normal().string());
}

NameMark NameMark::of_port(uint16_t port) { return of(fmt::format("[127.0.0.1]:{}", port)); }

bool NameMark::is_in(std::string_view name) const { return name.find(text) != std::string_view::npos; }

std::string made_database_name(const NameMark& folder, std::string_view variable, const NameMark& agent) {
  return fmt::format("{}shell${}/folder{}agent{}larch.dat", kMadeName, variable, folder.text, agent.text);
}

bool is_made_database_name(std::string_view name) { return name.starts_with(kMadeName); }

bool is_from_own_folder(std::string_view name) {
  return name.starts_with(fmt::format("{}shell/", kMadeName));
}

bool is_made_for_agent(std::string_view name, const std::filesystem::path& socket, uint16_t port) {
  return is_made_database_name(name) &&
         (NameMark::of_path(socket).is_in(name) || NameMark::of_port(port).is_in(name));
}

}  // namespace larch::gateway
