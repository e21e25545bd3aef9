#pragma once

#include <deque>
#include <list>
#include <map>

#include "server/leader/attachments.h"
#include "server/options.h"
#include "server/reads/read_job.h"

namespace larch::server {

// Reads of pages wait here, since their answers can be large, and so do others whose answers proved large.
// Agents take turns, each only as fast as it takes its answers, and so do the clients of one agent. So little
// is ever ahead of a small read or a renewal, on the threads or on the wire.
class PageQueue {
 public:
  PageQueue(const Attachments& attachments, const Options& options)
      : attachments_(attachments), options_(options) {}

  static bool is_for(const wire::Reads& reads);

  // Whether a large answer may leave for that agent without waiting for a turn.
  bool is_clear(AttachmentId attachment) const;
  void add(ReadJobPtr job);
  // Moves the jobs that may run now. on_answered() must follow for each.
  void release_into(std::deque<ReadJobPtr>& jobs);
  void on_answered(AttachmentId attachment);
  size_t waiting() const { return waiting_; }

 private:
  struct Lane {
    ReadJobPtr take_next();

    std::map<wire::Route, std::list<ReadJobPtr>> waiting;
    std::deque<wire::Route> turns;
    size_t running = 0;
  };

  bool may_run(AttachmentId attachment, const Lane& lane) const;

  const Attachments& attachments_;
  const Options& options_;
  std::map<AttachmentId, Lane> lanes_;
  std::deque<AttachmentId> turns_;  // Of the lanes with jobs waiting.
  size_t waiting_ = 0;
  size_t running_ = 0;
};

}  // namespace larch::server
