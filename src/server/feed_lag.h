#pragma once

#include <cstdint>
#include <optional>

namespace larch::server {

// How far a server's feed of changes is behind its store.
struct FeedLag {
  // Large merges, since the server started.
  uint64_t merges_applied = 0;
  uint64_t merges_listed = 0;
  // The bytes that may still be written before the applier must wait for the feed. None if that is far off.
  std::optional<uint64_t> room;
};

}  // namespace larch::server
