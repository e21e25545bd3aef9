#pragma once

#include "admin/client.h"

// Changes to a cluster's servers. Each may be repeated, and returns once its effect is committed. They throw
// std::runtime_error, before changing anything, if the change would leave the cluster unable to commit.
namespace larch::admin {

// The server must be running, on an empty folder. It copies the data as a learner, and then takes its place.
// One that is a member already keeps its own, which is returned.
consensus::Place add_member(Client& client, const wire::ServerAddress& server, const consensus::Place& place,
                            Duration patience, ServerId replaced = {});
// An empty role or site stays as it is.
void set_members(Client& client, const std::vector<uint64_t>& ids, const std::string& role,
                 const std::string& site, Duration patience);
// Returns the leader, once it is there.
ServerId prefer_site(Client& client, const std::string& site, Duration patience);
std::string outlook_after_change(Client& client);
void remove_member(Client& client, ServerId server, Duration patience);
// Throws if `old` may be a slip. It is missing rightly only if an earlier run has made `successor` a voter.
// Returns the place of `old`, unless an earlier run has given `successor` one.
std::optional<consensus::Place> check_replaceable(Client& client, ServerId old, ServerId successor,
                                                  const std::string& role);

// Without a target, to the voter that lags least. Returns the new leader.
ServerId transfer_leadership(Client& client, ServerId target, Duration patience);

}  // namespace larch::admin
