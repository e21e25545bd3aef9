#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "config/config.h"

namespace larch::launch {

inline constexpr std::chrono::days kCertificateLife{730};

struct CertificateOrder {
  bool renew = false;  // Make every one in the folder again, under the same authority.
  std::chrono::days life = kCertificateLife;
  std::vector<std::string> machines;   // Each gets agent-NAME.pem.
  std::vector<std::string> operators;  // Each gets admin-NAME.pem.
  // Of those. Without it a new name has no limit, and one that has been given out keeps its own.
  std::optional<std::string> rights;
};

struct Written {
  std::filesystem::path file;
  std::optional<std::string> rights;  // Of an agent's or an operator's certificate.
};

// Makes the authority, if there is none, and each certificate that is missing and was not revoked.
std::vector<Written> make_certificates(const config::Config& config, const CertificateOrder& order = {});

}  // namespace larch::launch
