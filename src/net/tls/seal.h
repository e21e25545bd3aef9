#pragma once

#include <string>
#include <string_view>

#include "net/tls/tls.h"

// Proves who wrote a message that another process has carried. It is a signature with its certificate.
namespace larch::net {

std::string seal(const Tls& tls, std::string_view bytes);
// The name in that certificate. Empty unless the cluster's authority issued it, and it signed these bytes.
std::string sealer_of(const Tls& tls, std::string_view bytes, std::string_view seal);

}  // namespace larch::net
