#include "config/memory.h"

#include <algorithm>

#include "net/address.h"

namespace larch::config {
namespace {

constexpr uint64_t kBesideTheStore = 512 << 20;  // The log's tail, queues, sessions and locks.
// A cluster that no other machine can reach is a trial, and shares its machine with who knows what.
constexpr uint64_t kMostOnLoopback = 1 << 30;
constexpr std::string_view kLoopback = "localhost";

std::string machine_of(const Server& server) {
  std::string host = net::parse_address(server.address).host;
  return host.starts_with("127.") || host == "::1" ? std::string(kLoopback) : host;
}

}  // namespace

uint64_t memory_of(const Config& config, ServerId id, uint64_t machine_bytes) {
  if (config.memory_bytes != 0) return config.memory_bytes;
  const std::string machine = machine_of(config.server(id));
  const uint64_t share = machine_bytes / std::ranges::count(config.servers, machine, machine_of);
  const uint64_t half = std::max((share - std::min(share, kBesideTheStore)) / 2, kLeastMemory);
  return machine == kLoopback ? std::min(half, kMostOnLoopback) : half;
}

}  // namespace larch::config
