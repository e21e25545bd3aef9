#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "wire/transport.h"

namespace larch {

// Records what an Endpoint does, so that a test can play every peer.
class ScriptedTransport : public wire::Transport {
 public:
  wire::ConnectionId dial(const std::string& address) override {
    if (unreachable.contains(address)) unanswered.insert(last_ + 1);
    return dialled[address] = accept();
  }
  std::optional<Duration> dial_trip(wire::ConnectionId connection) const override {
    return unanswered.contains(connection) ? std::nullopt : std::optional(Duration{});
  }
  void send(wire::ConnectionId connection, const wire::Message& message) override {
    sent[connection].push_back(message);
    if (clogged.contains(connection)) clogged[connection] += wire::encode(message).size();
  }
  size_t backlog(wire::ConnectionId connection) const override {
    return clogged.contains(connection) ? clogged.at(connection) : 0;
  }
  bool is_congested(wire::ConnectionId connection) const override { return congested.contains(connection); }
  const wire::Peer* peer(wire::ConnectionId connection) const override {
    return peers.contains(connection) ? &peers.at(connection) : &nameless_;
  }
  Instant last_progress(wire::ConnectionId connection) const override {
    return heard.contains(connection) ? heard.at(connection) : Instant{};
  }
  void close(wire::ConnectionId connection) override { closed.insert(connection); }

  wire::ConnectionId accept() { return ++last_; }

  // Removes and returns the messages of one kind that were sent on a connection.
  template <class Kind>
  std::vector<Kind> take(wire::ConnectionId connection) {
    std::vector<Kind> taken;
    std::erase_if(sent[connection], [&](const wire::Message& message) {
      const auto* match = std::get_if<Kind>(&message);
      if (match != nullptr) taken.push_back(*match);
      return match != nullptr;
    });
    return taken;
  }

  std::map<std::string, wire::ConnectionId> dialled;  // The latest to each address.
  std::set<std::string> unreachable;
  std::set<wire::ConnectionId> unanswered;  // The dials to those.
  std::map<wire::ConnectionId, std::vector<wire::Message>> sent;
  std::map<wire::ConnectionId, size_t> clogged;  // The backlogs of connections on which nothing leaves.
  std::set<wire::ConnectionId> congested;
  std::map<wire::ConnectionId, wire::Peer> peers;
  std::map<wire::ConnectionId, Instant> heard;
  std::set<wire::ConnectionId> closed;

 private:
  wire::ConnectionId last_;
  wire::Peer nameless_;
};

}  // namespace larch
