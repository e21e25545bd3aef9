#pragma once

#include <deque>
#include <map>

#include "server/links.h"
#include "server/options.h"
#include "server/read_job.h"

namespace larch::server {

// Reads of pages wait here, since their answers can be large. Agents take turns, and each only as fast as it
// takes its answers. So little is ever ahead of a small read or a renewal, on the threads or on the wire.
class PageQueue {
 public:
  PageQueue(const Links& links, const Options& options) : links_(links), options_(options) {}

  static bool is_for(const wire::Reads& reads);

  void add(ReadJob&& job);
  // Moves the jobs that may run now. on_answered() must follow for each.
  void release_into(std::deque<ReadJob>& jobs);
  void on_answered(LinkId link);
  size_t waiting() const { return waiting_; }

 private:
  struct Lane {
    std::deque<ReadJob> waiting;
    size_t running = 0;
  };

  bool may_run(LinkId link, const Lane& lane) const;

  const Links& links_;
  const Options& options_;
  std::map<LinkId, Lane> lanes_;
  std::deque<LinkId> turns_;  // Of the lanes with jobs waiting.
  size_t waiting_ = 0;
  size_t running_ = 0;
};

}  // namespace larch::server
