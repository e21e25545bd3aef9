#pragma once

#include <deque>
#include <map>

#include "server/leader/attachments.h"
#include "server/leader/submission.h"
#include "tree/span_index.h"

namespace larch::server {

class WriteHistory;

// Tells agents what others write in the spans that they watch. Their runs then guess right, and need neither
// a claim nor a lease that the next writer would have to recall. Only speed depends on it.
class Tipster {
 public:
  Tipster(Attachments& attachments, const WriteHistory& history, const Options& options)
      : attachments_(attachments), history_(history), options_(options) {}

  void on_watch(AttachmentId agent, const wire::Watch& watch);
  void on_logged(Instant now, InputNumber input, const Submission& submission);  // Of a request.
  // Tips wait for this, or a run that lost a race for a new record would spoil the winner's copy of it.
  void on_reply(const wire::Reply& reply);
  void on_applied(InputNumber input);  // After its replies.

 private:
  using Serial = uint64_t;
  struct Watch {
    AttachmentId agent;
    Span span;
    int requests_left = wire::Watch::kRequests;
  };

  struct Unapplied {
    InputNumber input;
    SessionId session;
    RequestNumber number;
    std::map<AttachmentId, wire::Tips> tips;
  };

  bool is_affordable() const;
  bool may_send(Instant now, AttachmentId agent);
  void end(Serial serial);

  Attachments& attachments_;
  const WriteHistory& history_;
  const Options& options_;
  std::map<Serial, Watch> watches_;
  SpanIndex<Serial> index_;
  std::deque<Unapplied> unapplied_;
  size_t unsent_ = 0;  // Their messages.
  Serial last_serial_ = 0;
  size_t bytes_ = 0;
  Instant spent_until_;
};

}  // namespace larch::server
