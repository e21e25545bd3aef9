#include "gateway/common/database_names.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

namespace larch::gateway {
namespace {

constexpr std::string_view kMadeName = "/larch-for/";

}  // namespace

NameMark NameMark::of(const std::string& text) {
  return {fmt::format("/{:016x}/", std::hash<std::string>()(text))};
}

// In another container, or on another machine, the same path may lead to another cluster.
std::optional<NameMark> NameMark::of_path(const std::filesystem::path& socket) {
  std::error_code ignored;  // An empty path stays empty.
  const std::filesystem::path path = std::filesystem::absolute(socket, ignored).lexically_normal();
  struct statx folder {};
  if (::statx(AT_FDCWD, path.parent_path().c_str(), 0, STATX_INO | STATX_BTIME, &folder) != 0)
    return std::nullopt;
  if ((folder.stx_mask & STATX_BTIME) == 0) folder.stx_btime = {};
  return of(fmt::format("{} {} {} {} {} {}", path.string(), folder.stx_dev_major, folder.stx_dev_minor,
                        folder.stx_ino, folder.stx_btime.tv_sec, folder.stx_btime.tv_nsec));
}

bool NameMark::is_in(std::string_view name) const { return name.find(text) != std::string_view::npos; }

std::string made_database_name(const NameMark& folder, std::string_view variable, const NameMark& agent) {
  return fmt::format("{}shell${}/folder{}agent{}larch.dat", kMadeName, variable, folder.text, agent.text);
}

bool is_made_database_name(std::string_view name) { return name.starts_with(kMadeName); }

bool is_made_for_agent(std::string_view name, const std::filesystem::path& socket) {
  const std::optional<NameMark> path = NameMark::of_path(socket);
  return is_made_database_name(name) && path && path->is_in(name);
}

}  // namespace larch::gateway
