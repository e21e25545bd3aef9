#include "client/process_host.h"

#include <pwd.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>

#include "base/random.h"

namespace larch::client {
namespace {

std::string user_name() {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> buffer{};
  ::getpwuid_r(::getuid(), &entry, buffer.data(), buffer.size(), &found);
  return found != nullptr ? found->pw_name : std::to_string(::getuid());
}

wire::Owner this_process() {
  std::array<char, wire::kMaxOwnerText + 1> machine{};
  ::gethostname(machine.data(), wire::kMaxOwnerText);
  return {machine.data(), static_cast<uint32_t>(::getpid()), user_name(), program_invocation_short_name};
}

ClientOptions with_default_agents(ClientOptions options) {
  const char* named = std::getenv("LARCH_AGENT");  // NOLINT(concurrency-mt-unsafe)
  if (!options.agents.empty() || named == nullptr) return options;
  options.agents = sockets_in(named);
  return options;
}

}  // namespace

ProcessHost::ProcessHost(net::Loop& loop, ClientOptions options)
    : loop_(loop),
      network_(loop, {.offer_rings = loop.may_spin()}),
      core_(network_, *this, with_default_agents(std::move(options)), this_process(), random_number()) {}

}  // namespace larch::client
