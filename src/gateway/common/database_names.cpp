#include "gateway/common/database_names.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <array>
#include <sstream>

#include "net/descriptor.h"

namespace larch::gateway {
namespace {

constexpr std::string_view kMadeName = "/larch-for/";
// YottaDB prefers it to GTCM_0. M leaves a variable in the name if it is unset.
constexpr std::string_view kOtherAddress = "$ydb_cm_0";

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

// And so may the same port.
NameMark NameMark::of_port(uint16_t port) {
  utsname machine{};
  ::uname(&machine);
  uint64_t network = 0;  // It stays so before Linux 5.14.
  socklen_t size = sizeof network;
  const net::Descriptor probe(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ::getsockopt(probe.get(), SOL_SOCKET, SO_NETNS_COOKIE, &network, &size);
  return of(fmt::format("{} {} {}", std::string_view(machine.nodename), network, port));
}

bool NameMark::is_in(std::string_view name) const { return name.find(text) != std::string_view::npos; }

std::string NameMark::word() const { return "for" + text.substr(1, text.size() - 2); }

std::string made_database_name(const NameMark& folder, std::string_view variable, const NameMark& agent) {
  return fmt::format("{}shell${}/$GTCM_0/{}/${}/${}/folder{}agent{}larch.dat", kMadeName, variable,
                     kOtherAddress, kAddressVariable, kMarkVariable, folder.text, agent.text);
}

bool is_made_database_name(std::string_view name) { return name.starts_with(kMadeName); }

bool is_made_for_sender(std::string_view name) {
  if (!is_made_database_name(name)) return false;
  std::istringstream rest{std::string(name.substr(kMadeName.size()))};
  std::array<std::string, 9> parts;
  for (std::string& part : parts) std::getline(rest, part, '/');
  const auto& [shell, address, other_address, given_address, mark, _folder, _id, _agent, agent] = parts;
  return rest && address == given_address && other_address == kOtherAddress &&
         (shell == "shell" || mark == NameMark{fmt::format("/{}/", agent)}.word());
}

bool is_made_for_agent(std::string_view name, const std::filesystem::path& socket, uint16_t port) {
  const std::optional<NameMark> path = NameMark::of_path(socket);
  return is_made_database_name(name) && ((path && path->is_in(name)) || NameMark::of_port(port).is_in(name));
}

}  // namespace larch::gateway
