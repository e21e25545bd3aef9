#pragma once

#include <map>
#include <vector>

#include "server/leader/path.h"
#include "state/entry.h"
#include "wire/outbox.h"

namespace larch::server {

using state::LinkId;

// The agents that are attached to this leader in this term.
class Attachments {
 public:
  Attachments(wire::Outbox& outbox, Term term) : outbox_(outbox), last_{term.value << kCounterBits} {}

  // The path must not be attached already.
  LinkId attach(Path path, uint64_t epoch);
  // Tells the agent, if it can still be reached.
  void detach(LinkId link);

  LinkId find(Path path) const;
  std::vector<LinkId> on(wire::ConnectionId connection) const;
  std::vector<LinkId> all() const;
  uint64_t epoch(LinkId link) const { return attachments_.at(link).epoch; }
  bool relayed(LinkId link) const { return attachments_.at(link).path.channel != 0; }
  Path path(LinkId link) const { return attachments_.at(link).path; }
  bool attached(LinkId link) const { return attachments_.contains(link); }
  // By this leader, whether or not it is still attached.
  bool issued(LinkId link) const { return link.value >> kCounterBits == last_.value >> kCounterBits; }
  size_t size() const { return attachments_.size(); }
  size_t relayed_count() const { return relayed_count_; }

  // These do nothing for a link that is gone, or that belonged to another leader. They keep the order.
  void send(LinkId link, const wire::Message& message);
  void send(Instant now, LinkId link, const wire::Message& message, wire::Patience patience);
  size_t backlog(LinkId link) const { return outbox_.backlog(path(link).connection); }

 private:
  static constexpr int kCounterBits = 32;
  struct Link {
    Path path;
    uint64_t epoch = 0;
  };

  wire::Outbox& outbox_;
  LinkId last_;
  std::map<LinkId, Link> attachments_;
  std::map<Path, LinkId> by_path_;
  size_t relayed_count_ = 0;
};

}  // namespace larch::server
