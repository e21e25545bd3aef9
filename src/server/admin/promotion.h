#pragma once

#include <nlohmann/json_fwd.hpp>

#include "consensus/raft.h"

// A server's side of `larch promote`. The orders may be repeated, and throw Error: `retry` until they are
// done.
namespace larch::server {

// {term, start, is_heir}. An heir refuses while it follows a leader.
void fence(consensus::Raft& raft, const nlohmann::json& arguments);
// {term, present, start, knows_no_change, not_ahead}. Only once every server that answers is fenced.
void promote(Instant now, consensus::Raft& raft, const nlohmann::json& arguments);
// For a third place, before the next order.
void withdraw(consensus::Raft& raft);
// {term}, of the latest promotion. The last resort, for a leader that no second place agrees with.
void go_on_alone(Instant now, consensus::Raft& raft, const nlohmann::json& arguments);

}  // namespace larch::server
