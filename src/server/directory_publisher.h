#pragma once

#include <set>

#include "consensus/raft.h"
#include "wire/transport.h"

namespace larch::server {

// Tells every connected agent who leads, and who the members are.
class DirectoryPublisher {
 public:
  DirectoryPublisher(const consensus::Raft& raft, wire::Transport& transport, const std::string& machine)
      : raft_(raft),
        transport_(transport),
        directory_{.self = raft.self(), .start = raft.nonce().value, .machine = machine} {}

  size_t agents() const { return agents_.size(); }
  void add(wire::ConnectionId agent);
  void remove(wire::ConnectionId agent) { agents_.erase(agent); }
  // Whenever Raft may have changed. True if it has.
  bool update(Instant now);
  Instant poll(Instant now);

 private:
  const consensus::Raft& raft_;
  wire::Transport& transport_;
  std::set<wire::ConnectionId> agents_;
  wire::Directory directory_;
  consensus::Membership members_;
  Instant due_ = kNever;
};

}  // namespace larch::server
