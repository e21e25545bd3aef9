#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <vector>

#include "rights/rights.h"
#include "server/leader/path.h"
#include "state/entry.h"
#include "wire/flow/outbox.h"

namespace larch::server {

using state::AttachmentId;

// The agents that are attached to this leader in this term.
class Attachments {
 public:
  // Called just before a message with that floor leaves for an agent.
  using OnFloor = std::function<void(wire::ConnectionId, LogPoint)>;

  Attachments(wire::Outbox& outbox, Term term, OnFloor on_floor = {})
      : outbox_(outbox), on_floor_(std::move(on_floor)), last_{term.value << kCounterBits} {}

  void offer_news() { offers_news_ = true; }  // To those that attach from now on.

  // The path must not be attached already.
  AttachmentId attach(Path path, wire::Epoch epoch, const RightsPtr& rights = {});
  // Tells the agent, if it can still be reached.
  void detach(AttachmentId attachment);

  AttachmentId find(Path path) const;
  std::vector<AttachmentId> on(wire::ConnectionId connection) const;
  std::vector<AttachmentId> all() const;
  wire::Epoch epoch(AttachmentId attachment) const { return attachments_.at(attachment).epoch; }
  bool relayed(AttachmentId attachment) const {
    return static_cast<bool>(attachments_.at(attachment).path.channel);
  }
  Path path(AttachmentId attachment) const { return attachments_.at(attachment).path; }
  const RightsPtr& rights(AttachmentId attachment) const { return attachments_.at(attachment).rights; }
  bool attached(AttachmentId attachment) const { return attachments_.contains(attachment); }
  // By this leader, whether or not it is still attached.
  bool issued(AttachmentId attachment) const {
    return attachment.value >> kCounterBits == last_.value >> kCounterBits;
  }
  size_t size() const { return attachments_.size(); }
  size_t relayed_count() const { return attachments_.size() - direct_.size(); }

  // These do nothing for one that has ended, or that belonged to another leader. They keep the order.
  void send(Instant now, AttachmentId attachment, wire::Message&& message, wire::Patience patience);
  void send(Instant now, AttachmentId attachment, const wire::Message& message, wire::Patience patience) {
    send(now, attachment, wire::Message(message), patience);
  }
  template <class Message>
  void send(AttachmentId attachment, Message&& message) {
    send({}, attachment, std::forward<Message>(message), wire::Patience::none);
  }
  double strain() const { return outbox_.strain(); }
  size_t backlog(AttachmentId attachment) const { return outbox_.backlog(path(attachment).connection); }
  bool is_congested(AttachmentId attachment) const {
    return outbox_.is_congested(path(attachment).connection);
  }

 private:
  static constexpr int kCounterBits = 32;
  struct Attachment {
    Path path;
    wire::Epoch epoch;
    RightsPtr rights;
  };

  wire::Outbox& outbox_;
  const OnFloor on_floor_;
  bool offers_news_ = false;
  AttachmentId last_;
  absl::flat_hash_map<AttachmentId, Attachment> attachments_;
  absl::flat_hash_map<wire::ConnectionId, AttachmentId> direct_;
  absl::flat_hash_map<wire::ConnectionId, absl::flat_hash_map<wire::ChannelId, AttachmentId>> relayed_;
};

}  // namespace larch::server
