#pragma once

#include <map>

#include "consensus/raft.h"
#include "server/options.h"
#include "wire/transport.h"

namespace larch::server {

// The connections that carry Raft's messages. Each server dials every other, so that either can get through
// alone. Both prefer the connection that the lower id dialled, so that replies carry TCP's acknowledgements.
class Peers {
 public:
  Peers(wire::Transport& transport, const consensus::Raft& raft, const Options& options)
      : transport_(transport), raft_(raft), options_(options) {}

  void on_open(wire::ConnectionId connection);
  void on_hello(wire::ConnectionId connection, ServerId from);
  void on_close(Instant now, wire::ConnectionId connection);
  void heard_from(ServerId id);
  // Dropped if there is no connection yet.
  void send(Instant now, const consensus::Message& message);
  bool send(ServerId to, const wire::Message& message);
  Instant poll(Instant now);

 private:
  struct Peer {
    std::string address;
    wire::ConnectionId dialled;
    bool dialled_open = false;
    wire::ConnectionId accepted;
    Instant next_dial;
    Instant unanswered_since = kNever;
    int silences =
        0;  // In a row. Each doubles the patience, so that a slow link still gets its bytes through.
  };

  void dial(Instant now, ServerId id, Peer& peer);
  void hang_up(Peer& peer);

  wire::Transport& transport_;
  const consensus::Raft& raft_;
  const Options& options_;
  std::map<ServerId, Peer> peers_;
};

}  // namespace larch::server
