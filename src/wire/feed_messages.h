#pragma once

#include <string>
#include <vector>

#include "wire/session_messages.h"

// The feed of changes. These need no session and no attachment: an agent passes each to the server that it
// names, and neither of them remembers a reader.
namespace larch::wire {

inline constexpr size_t kMaxFeedRoots = 256;
inline constexpr uint32_t kLargestFeedPage = 512 << 10;

// Gets one ChangesPage, unless a connection breaks.
struct WantChanges {
  Route route;
  uint64_t tag = 0;
  ServerId server;         // None: the agent answers, with `servers`.
  std::vector<Key> roots;  // The empty key is every global.
  std::string after;       // A position. Without one, the page only names the oldest that the server has.
  uint32_t bytes = kLargestFeedPage;  // The page ends with the piece that passes this.
  LARCH_OPEN_FIELDS(route, tag, server, roots, after, bytes)
};

struct ChangesPage {
  Route route;
  uint64_t tag = 0;
  // `retry`: ask again, or another. `view_lost`: this server will never have them, but another may.
  Status status = Status::ok;
  std::string body;               // Pieces (feed/pieces.h), or on failure a message.
  bool has_more = false;          // The server has further changes already.
  std::vector<ServerId> servers;  // Those with data, the best first.
  LARCH_OPEN_FIELDS(route, tag, status, body, has_more, servers)
};

inline ChangesPage refusal_of(const WantChanges& wish, Status status, std::string why) {
  return {wish.route, wish.tag, status, std::move(why)};
}

}  // namespace larch::wire
