#pragma once

#include <chrono>
#include <vector>

#include "config/config.h"

// What a cluster needs before its first start.
namespace larch::launch {

inline constexpr std::chrono::days kCertificateLife{730};

// Makes the authority, if there is none, and each certificate that is missing. With `renew` it makes them all
// again, under the same authority. Returns the files written.
std::vector<std::filesystem::path> make_certificates(const config::Config& config, bool renew = false,
                                                     std::chrono::days life = kCertificateLife);

// Makes this server one of the founders, who are all the servers of the configuration. Throws if its folder
// is in use.
void form_server(const config::Config& config, ServerId id);

}  // namespace larch::launch
