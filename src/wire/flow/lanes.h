#pragma once

#include <optional>

#include "wire/message.h"

namespace larch::wire {

// The messages of one lane arrive in the order sent. Those of another lane may pass one that waits.
// docs/internals/wire-format.md says why no protocol needs more.
struct Lane {
  enum class Kind {
    common,    // Also for all that touches an agent's ranges or their lease.
    session,   // Its calls, and the answers to its reads.
    renewals,  // And a server's word of who leads.
    log,
    channel,        // One relayed attachment,
    channel_calls,  // but for its sessions' calls.
    feed,
    notes,  // For the record of access.
    news,   // All of a subscription.
  };

  Kind kind = Kind::common;
  uint64_t id = 0;
  auto operator<=>(const Lane&) const = default;
};

// None for a message that keeps its place among all, as the start and the end of an attachment do.
std::optional<Lane> lane_of(const Message& message);
// Whether all that came before it on an agent's connection is void, but for renewals and news.
bool divides_attachments(const Message& message);

}  // namespace larch::wire
