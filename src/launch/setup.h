#pragma once

#include <chrono>
#include <vector>

#include "config/config.h"
#include "consensus/disk.h"

// What a cluster needs before its first start.
namespace larch::launch {

inline constexpr std::chrono::days kCertificateLife{730};

// Makes the authority, if there is none, and each certificate that is missing. With `renew` it makes them all
// again, under the same authority. Returns the files written.
std::vector<std::filesystem::path> make_certificates(const config::Config& config, bool renew = false,
                                                     std::chrono::days life = kCertificateLife);

// All the servers of the configuration. Throws unless they are 3 or 5.
consensus::Membership founders_of(const config::Config& config);

// Makes this server one of the founders. Throws if its folder is in use.
void form_server(const config::Config& config, ServerId id);

}  // namespace larch::launch
