#pragma once

#include <map>
#include <optional>

#include "server/leader/pacer.h"
#include "state/entry.h"

namespace larch::server {

using state::LinkId;

// The agents that are attached to this leader in this term.
class Attachments {
 public:
  Attachments(wire::Transport& transport, const Options& options, Term term)
      : transport_(transport), pacer_(transport, options), last_{term.value << kCounterBits} {}

  // The path must not be attached already.
  LinkId attach(Path path, uint64_t epoch);
  // Tells the agent, if it can still be reached.
  void detach(LinkId link);

  LinkId find(Path path) const;
  std::vector<LinkId> on(wire::ConnectionId connection) const;
  std::vector<LinkId> all() const;
  uint64_t epoch(LinkId link) const { return attachments_.at(link).epoch; }
  bool relayed(LinkId link) const { return attachments_.at(link).path.channel != 0; }
  bool leads_through(LinkId link, ServerId follower) const {
    return follower_of(attachments_.at(link).path) == follower;
  }
  bool attached(LinkId link) const { return attachments_.contains(link); }
  // By this leader, whether or not it is still attached.
  bool issued(LinkId link) const { return link.value >> kCounterBits == last_.value >> kCounterBits; }
  size_t size() const { return attachments_.size(); }
  size_t relayed_count() const { return relayed_count_; }

  // These do nothing for a link that is gone, or that belonged to another leader. They keep the order.
  void send(LinkId link, const wire::Message& message);
  void send_by(Instant due, LinkId link, wire::Message message);
  // On a crowded leader these two wait for another message to the agent: for that long, or for a heartbeat.
  void send_soon(Instant now, LinkId link, const wire::Message& message);  // No caller awaits it.
  void send_notice(Instant now, LinkId link, wire::Message message);  // It matters only once the agent sends.
  void set_wait_for_packet(Duration wait) { wait_for_packet_ = wait; }  // Zero unless crowded.
  // As a notice, unless the agent knows already or can't be told.
  void tell_if_crowded(Instant now, LinkId link);
  Instant poll(Instant now) { return pacer_.poll(now); }
  size_t backlog(LinkId link) const { return transport_.backlog(attachments_.at(link).path.connection); }

 private:
  static constexpr int kCounterBits = 32;
  struct Link {
    Path path;
    uint64_t epoch = 0;
    std::optional<bool> told_crowded;
  };

  bool crowded() const { return wait_for_packet_ > Duration::zero(); }

  wire::Transport& transport_;
  Pacer pacer_;
  Duration wait_for_packet_{};
  LinkId last_;
  std::map<LinkId, Link> attachments_;
  std::map<Path, LinkId> by_path_;
  size_t relayed_count_ = 0;
};

}  // namespace larch::server
