#include "client/loop/process_host.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <filesystem>

#include "base/random.h"
#include "base/users.h"

namespace larch::client {
namespace {

wire::Owner this_process() {
  const auto self = wire::Introduction::of_this_process();
  return {self.machine, self.process, name_of_user(::getuid()), program_invocation_short_name, self.release};
}

// Whether this process can reach that folder from the root, even after it has dropped its privileges.
bool stays_reachable(std::filesystem::path folder) {
  if (::geteuid() != 0) return ::eaccess(folder.c_str(), X_OK) == 0;
  for (struct stat status{}; folder.has_relative_path(); folder = folder.parent_path()) {
    if (::stat(folder.c_str(), &status) != 0 || (status.st_mode & S_IXOTH) == 0) return false;
  }
  return true;
}

}  // namespace

// A path is dialled again after each break, when the program may be in another folder.
ClientOptions with_fixed_agents(ClientOptions options, net::Descriptor& folder) {
  const char* named = std::getenv("LARCH_AGENT");  // NOLINT(concurrency-mt-unsafe)
  if (options.agents.empty() && named != nullptr) options.agents = sockets_in(named);
  const std::string list = fmt::format("{}", fmt::join(options.agents, ","));
  if (std::error_code absent; options.agents.size() > 1 && std::filesystem::is_socket(list, absent))
    throw Error(Status::invalid, "a comma separates sockets, so make a symbolic link with none to " + list);
  for (std::string& path : options.agents) {
    if (path.starts_with('/') || !net::is_socket_path(path)) continue;
    const std::filesystem::path here = std::filesystem::current_path();
    if (std::string whole = here / path;
        whole.size() < sizeof(sockaddr_un::sun_path) && stays_reachable(here)) {
      path = std::move(whole);
      continue;
    }
    if (!folder) folder = net::Descriptor(::open(".", O_PATH | O_CLOEXEC));
    path = fmt::format("/proc/self/fd/{}/{}", folder.get(), path);
  }
  return options;
}

ProcessHost::ProcessHost(net::Loop& loop, ClientOptions options)
    : loop_(loop),
      network_(loop, {.offer_rings = loop.may_spin()}),
      core_(network_, *this, with_fixed_agents(std::move(options), folder_), this_process(),
            random_number()) {}

}  // namespace larch::client
