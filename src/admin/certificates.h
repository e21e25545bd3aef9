#pragma once

#include <string>
#include <vector>

#include "admin/client.h"

namespace larch::admin {

// Where the operator's folder keeps a certificate, and the mark that is left there when it is revoked.
std::filesystem::path certificate_file(const config::Config& config, const std::string& name);
std::filesystem::path revocation_mark(const config::Config& config, const std::string& name);

// Has the cluster refuse every certificate with that name, and close its connections. Returns the members
// that have yet to learn of it.
std::vector<ServerId> revoke(Client& client, const config::Config& config, const std::string& name);

}  // namespace larch::admin
