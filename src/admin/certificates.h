#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/client.h"

namespace larch::admin {

// Where the operator's folder keeps a certificate, and the mark that is left there when it is revoked.
std::filesystem::path certificate_file(const config::Config& config, const std::string& name);
std::filesystem::path revocation_mark(const config::Config& config, const std::string& name);
std::filesystem::path authority_key_file(const config::Config& config);

// Whether `larch init` could have given a certificate that name.
bool is_certificate_name(const std::string& name);

// The name in the file for `name`, which differs if the file was installed under another. None if unreadable.
std::optional<std::string> name_filed_as(const config::Config& config, const std::string& name);

// Throws if `name` may be a slip, which would leave the real certificate working. `unlisted` is the
// operator's word that the folder need not have it.
void check_named(const config::Config& config, const std::string& name, bool unlisted);

// Just after a failover, a change of rights may have to wait for a silent agent's sessions to expire.
inline constexpr Duration kPatienceForRights = 30s;

// Has the cluster refuse every certificate with that name, and close its connections. Returns the members
// that have yet to learn of it.
std::vector<ServerId> revoke(Client& client, const config::Config& config, const std::string& name);

// Waits a little for every member to apply what has been committed, and returns those that have not.
std::vector<ServerId> members_yet_to_learn(Client& client);

}  // namespace larch::admin
