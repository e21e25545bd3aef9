#pragma once

#include <optional>

#include "fill/gaps.h"
#include "wire/session_messages.h"

// How a Fill's nodes cross the network; docs/wire-format.md specifies it. It changes no message's fields, so
// agents, followers and leaders that don't know it work beside those that do.
namespace larch::fill {

// No fill of a server's takes more, in any form.
inline constexpr size_t kMaxUnpackedBytes = 4 << 20;

// For FillRequest::checksum: asks for packed nodes, and for only these ends of each list. To a server before
// 0.4 it is a checksum that doesn't match, so that one sends them all, as they are.
uint64_t wish_for(Ends ends);
std::optional<Ends> wish_in(const wire::FillRequest& request);

struct Contents {
  Nodes nodes;
  std::vector<Span> gaps;  // In order. The lease covers them, but their nodes are left out.
  uint64_t bytes_in_gaps = 0;
};

// The result is for Fill::nodes, and is malformed as plain nodes.
Nodes pack(const Contents& contents);
// Plain nodes pass unchecked. Nothing, if packed ones are malformed or too large.
std::optional<Contents> unpack(Nodes nodes);

// Narrows a fill that this server has made, packed or not.
void cut_back(wire::Fill& fill, const Span& span);

}  // namespace larch::fill
