#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <list>
#include <optional>
#include <string>
#include <vector>

#include "state/machine.h"

namespace larch::server {

// A leader's guess at who holds and who waits for each name, from the order in which their calls arrive.
// It affects only speed: a waiter's range is read while the unlock before it commits. Any earlier, and the
// holder's write would have to recall it.
//
// A session is in one line at most: that of the first name of its latest lock call.
class LockPrefetch {
 public:
  struct Fetch {
    state::LinkId link;
    wire::Reads reads;
  };

  // Whether it is a lock call that will probably wait.
  bool would_wait(const wire::Request& request) const;
  bool is_first(SessionId session) const;
  // For each request that is going to get a Reply, and for each Reply.
  void on_request(const wire::Request& request);
  void on_reply(const wire::Reply& reply);
  void leave(SessionId session);

  // Whether these reads are for a lock call that is not next in line.
  bool keeps(const wire::Reads& reads) const;
  // They become due when it is next, and at the latest with its session's next Reply.
  void keep(Fetch fetch);
  std::vector<Fetch> take_due() { return std::exchange(due_, {}); }

 private:
  struct Member {
    std::string name;
    std::list<SessionId>::iterator place;
    RequestNumber joined_with;
    bool answered = false;
    RequestNumber leaves_with;
    std::optional<Fetch> fetch;
  };

  void let_go(Member& member);

  absl::flat_hash_map<SessionId, Member> members_;
  absl::node_hash_map<std::string, std::list<SessionId>> lines_;
  std::vector<Fetch> due_;
};

}  // namespace larch::server
