// For LD_PRELOAD. It answers every lookup itself: slow.test after 30 s, twice.test with 127.0.0.2 and then
// 127.0.0.1, and any other name with 127.0.0.1.
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <string_view>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  static const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  const std::string_view name = host != nullptr ? host : "";
  if (name == "slow.test") sleep(30);
  if (name != "twice.test") return real("127.0.0.1", port, hints, found);
  const int error = real("127.0.0.2", port, hints, found);
  return error != 0 ? error : real("127.0.0.1", port, hints, &(*found)->ai_next);
}
