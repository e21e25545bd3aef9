#pragma once

#include <nlohmann/json_fwd.hpp>

#include "consensus/raft.h"
#include "wire/promoted.h"

// A server's side of `larch promote`. The orders may be repeated, and throw Error: `retry` until they are
// done.
namespace larch::server {

// {term, off, start, since_us}. It refuses if it has heard those servers, or withdrawn, since that `status`.
void fence(consensus::Raft& raft, const nlohmann::json& arguments);
// {term, present, start}. Only once every server is fenced or off.
void promote(Instant now, consensus::Raft& raft, const nlohmann::json& arguments);
// {term, promotion, start, was_unfinished, withdraw}, for `larch site resume`. One that only withdraws stays
// fenced.
void resume(Instant now, consensus::Raft& raft, const nlohmann::json& arguments);

// For agents, and from them.
wire::Promoted news_of_promotion(const consensus::Raft& raft);
void heed(consensus::Raft& raft, const wire::Promoted& news);

}  // namespace larch::server
