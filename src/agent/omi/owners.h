#pragma once

#include <list>
#include <map>

#include "agent/gateway/translator.h"

namespace larch::omi {

inline constexpr size_t kMaxClientsWithLocks = 4096;  // On one connection.

// The sessions of one connection. The cluster's locks belong to sessions and OMI's to client ids, so each
// client that holds a lock has a session to itself. Data requests name no client. They use the first session,
// which a client gets whenever it is free, so that a lone client's locks and writes expire together.
class Owners {
 public:
  struct Owner {
    std::unique_ptr<AsyncSession> session;
    std::string client;
    std::map<Key, uint64_t> counts;
    bool locking = false;  // A Lock is unanswered.

    bool idle() const { return counts.empty() && !locking; }
  };

  Owners(gateway::Peer& peer, std::string_view agent_name);
  // Leaves the locks that are still held to their leases.
  ~Owners();

  AsyncSession& data_session() { return *owners_.front().session; }
  // The same, unless another's locks are in doubt. Then that one, so that the write can't outlive them.
  AsyncSession& writing_session();
  // Null unless the client holds a lock; with no client given, unless any does.
  Owner* holder(std::optional<std::string_view> client);
  // The session in which the client takes its next lock. Null if too many others hold locks.
  Owner* assign(const std::string& client);

 private:
  Owner& open(const std::string& client);

  gateway::Peer& peer_;
  std::string program_;
  std::list<Owner> owners_;
};

}  // namespace larch::omi
