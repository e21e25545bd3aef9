#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "consensus/place.h"
#include "net/tls/tls.h"
#include "wire/cluster_messages.h"

// The cluster's one configuration file. Paths here are absolute.
namespace larch::config {

inline constexpr const char* kDefaultFile = "/etc/larch/larch.toml";
inline constexpr uint32_t kLeastPacketBudget = 1000;
inline constexpr uint32_t kMostPacketBudget = 10'000'000;

struct Server {
  ServerId id;
  std::string address;  // host:port, as others dial it.
  std::string listen;   // What the server binds: `address`, unless the file says otherwise.
  std::filesystem::path data;
  std::string metrics;     // host:port, or empty for none.
  consensus::Place place;  // As it founds or joins the cluster. From then on the log has it.
};

struct Agent {
  std::filesystem::path socket = "/run/larch/agent.sock";
  unsigned socket_mode = 0660;
  uint64_t cache_bytes = uint64_t{256} << 20;  // Zero turns the cache off.
  std::optional<uint16_t> omi_port;            // On loopback.
  std::vector<std::string> databases;          // More names by which OMI programs may call the tree.
  std::string metrics;
};

struct Audit {
  std::vector<Key> charts;  // Each child of these is one.
  std::optional<std::chrono::days> keep;
  bool operator==(const Audit&) const = default;
};

struct Config {
  std::filesystem::path certificates;
  std::filesystem::path witness;  // A folder; see prepare_witness_folder.
  uint64_t memory_bytes = 0;      // Zero if the file doesn't say. See memory.h.
  bool page_cache = true;         // Whether the store also uses the kernel's cache.
  uint32_t packet_budget = 0;     // What a server may send a second. Zero is no limit.
  std::string preferred_site;     // At the founding. Empty means that of the first voter.
  // Turn it on where the kernel encrypts, so that a missing mount leaks nothing. Elsewhere no server would
  // start. See journal/encrypted-backups.md.
  bool require_encryption = false;
  std::vector<Server> servers;
  Agent agent;
  Audit audit;

  // Throws std::runtime_error if there is none.
  const Server& server(ServerId id) const;
  std::vector<wire::ServerAddress> addresses() const;
  std::vector<wire::ServerAddress> addresses_for_agents() const;

  // From the authority's certificate. Throws if that can't be read.
  std::string cluster_id() const;
  net::TlsFiles server_tls(ServerId id) const;
  net::TlsFiles agent_tls() const;
  net::TlsFiles admin_tls() const;
};

// Throws std::runtime_error with "FILE:LINE: cause". Relative paths start at the file's folder.
Config load(const std::filesystem::path& file);
Config parse(std::string_view text, const std::filesystem::path& file);
std::string to_toml(const Config& config);

// "512MiB", "4GiB", "0". Throws std::invalid_argument.
uint64_t parse_size(std::string_view text);

// The name in a server's certificate.
std::string certificate_name(ServerId id);

// A folder that lasts until the machine restarts, and depends on nothing but the user.
std::filesystem::path default_witness_folder();
// Makes the folder, and throws unless only this user can write to it. Clusters may share it, so a witness's
// file name must say which cluster and server it belongs to.
void prepare_witness_folder(const std::filesystem::path& folder);

}  // namespace larch::config
