#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "config/config.h"
#include "consensus/log/disk.h"

// What a cluster needs before its first start.
namespace larch::launch {

inline constexpr std::chrono::days kCertificateLife{730};

struct CertificateOrder {
  bool renew = false;  // Make every one in the folder again, under the same authority.
  std::chrono::days life = kCertificateLife;
  std::vector<std::string> machines;   // Each gets agent-NAME.pem.
  std::vector<std::string> operators;  // Each gets admin-NAME.pem.
  std::optional<std::string>
      rights;  // Of those. Without it a new one has no limit, and a renewed one keeps its own.
};

// Makes the authority, if there is none, and each certificate that is missing and was not revoked. Returns
// the files written.
std::vector<std::filesystem::path> make_certificates(const config::Config& config,
                                                     const CertificateOrder& order = {});

// All the servers of the configuration. Throws if their roles and sites make no sense.
consensus::Membership founders_of(const config::Config& config);

// Throws if this machine remembers the server from a working cluster. Its new folder would then count as
// having lost data.
void check_never_ran(const config::Config& config, ServerId id);

// Makes this server one of the founders. Throws if its folder is in use.
void form_server(const config::Config& config, ServerId id);

}  // namespace larch::launch
