#include "gtm/library/engine/resolver.h"

#include <fmt/core.h>
#include <netdb.h>

#include <cstdlib>

#include "gtm/library/engine/signals.h"
#include "gtm/setup/settings.h"

namespace larch::gtm {
namespace {

decltype(&::getaddrinfo) next_look_up = nullptr;
decltype(&::getenv) next_getenv = nullptr;

// To learn whether a region's node is this machine, the engine looks it up, and then three names of its own.
constexpr int kOwnNames = 3;
int own_names_to_come = 0;

bool is_in_process(const char* address) { return address != nullptr && address == kInProcessAddress; }

char* get_variable(const char* name) noexcept {
  char* value = next_getenv(name);
  const bool ours = is_in_process(value) && std::string_view(name).starts_with("GTCM_");
  return ours ? const_cast<char*>(kStandInAddress) : value;
}

int look_up(const char* node, const char* service, const addrinfo* hints, addrinfo** found) {
  const char* answer = nullptr;
  if (const SignalsPostponed postponed; node != nullptr && service != nullptr) {
    if (fmt::format("[{}]:{}", node, service) == kStandInAddress) answer = node;
  } else if (node != nullptr && own_names_to_come > 0) {
    --own_names_to_come;
    answer = "127.0.0.1";
  } else if (node != nullptr && is_in_process(next_getenv(fmt::format("GTCM_{}", node).c_str()))) {
    own_names_to_come = kOwnNames;
    answer = "0.0.0.0";  // So it is another machine.
  }
  if (answer == nullptr) return next_look_up(node, service, hints, found);
  const addrinfo numeric{
      .ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  return next_look_up(answer, service, &numeric, found);
}

}  // namespace

void intercept_resolver(const Engine& engine) {
  next_getenv = engine.redirect("getenv", get_variable);
  next_look_up = engine.redirect("getaddrinfo", look_up);
}

}  // namespace larch::gtm
