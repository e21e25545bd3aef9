#pragma once

#include <nlohmann/json_fwd.hpp>

#include "consensus/raft.h"

// Operators' orders about the members, on the leader. Each returns once its order is in effect, and else
// throws Error: `retry` while it is under way.
namespace larch::server {

uint64_t id_in(const nlohmann::json& arguments);
Term forced_term_in(const nlohmann::json& arguments);
consensus::Forcing forcing_in(const nlohmann::json& arguments);

void add_member(consensus::Raft& raft, const nlohmann::json& arguments);
void check_removable(const consensus::Membership& membership, ServerId id);
void remove_member(consensus::Raft& raft, ServerId id);
void set_members(consensus::Raft& raft, const nlohmann::json& arguments);
void prefer_site(Instant now, consensus::Raft& raft, const nlohmann::json& arguments);

}  // namespace larch::server
