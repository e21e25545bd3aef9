#pragma once

namespace larch::server {

// How far a server's feed of changes is behind its store. Whoever causes that waits, so that the applier, and
// with it every small write, need not.
enum class FeedLag {
  none,
  holds_merges,     // No large merge begins.
  holds_bulk_work,  // Nor is any copied, and large writes only trickle.
};

}  // namespace larch::server
