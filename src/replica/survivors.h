#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "net/tls/tls.h"
#include "state/sessions/last_calls.h"
#include "storage/data_folder.h"

namespace larch::replica {

using Call = std::pair<SessionId, RequestNumber>;

// What a server is to give up, but the new history has too: in a deposed leader's entries, in those that a
// keeper never got, or among the deposits that began its epoch.
struct Survivors {
  Index kept;  // Both logs are the same up to here.
  std::optional<state::LastCalls> last_calls;
  std::set<Call> calls;  // Failing those, what was found in the new history's entries.
  bool are_all = true;   // False if no server can tell any more.

  bool include(SessionId session, RequestNumber number) const {
    return last_calls ? last_calls->include(session, number) : calls.contains({session, number});
  }
};

// As far as the folder still has them.
void for_each_entry(storage::DataFolder& folder, Index after, Index through,
                    const std::function<void(const consensus::Entry&)>& visit);

struct OutOfReach : std::exception {};

// The history that the cluster went on with. Both calls throw OutOfReach if it doesn't answer.
class NewHistory {
 public:
  virtual ~NewHistory() = default;
  // Empty if no server has the first any more.
  virtual std::vector<consensus::Entry> read_from(Index first) = 0;
  // As of the entry that began an epoch. None if that was before format 7, or many epochs ago.
  virtual std::optional<state::LastCalls> last_calls(Index entry) = 0;
};

std::unique_ptr<NewHistory> ask_the_cluster(const consensus::Parting& parting, std::shared_ptr<net::Tls> tls,
                                            ServerId self);

Survivors find_survivors(storage::DataFolder& folder, const consensus::Parting& parting, NewHistory& theirs);

}  // namespace larch::replica
