#include "server/reads/page_queue.h"

#include <algorithm>

namespace larch::server {

bool PageQueue::is_for(const wire::Reads& reads) {
  return std::any_of(reads.reads.begin(), reads.reads.end(),
                     [](const Read& read) { return std::holds_alternative<Page>(read); });
}

ReadJobPtr PageQueue::Lane::take_next() {
  const auto client = waiting.find(turns.front());
  turns.pop_front();
  ReadJobPtr job = std::move(client->second.front());
  client->second.pop_front();
  if (client->second.empty()) {
    waiting.erase(client);
  } else {
    turns.push_back(client->first);
  }
  // Else a session that batches its pages would get several times the share of one that doesn't.
  if (!waiting.empty()) job->most_bytes = kPageBytes;
  return job;
}

bool PageQueue::is_clear(AttachmentId attachment) const {
  const auto lane = lanes_.find(attachment);
  return (lane == lanes_.end() || lane->second.waiting.empty()) &&
         attachments_.backlog(attachment) < options_.page_backlog;
}

void PageQueue::add(ReadJobPtr job) {
  Lane& lane = lanes_[job->attachment];
  if (lane.waiting.empty()) turns_.push_back(job->attachment);
  std::list<ReadJobPtr>& of_client = lane.waiting[job->reads.route];
  if (of_client.empty()) lane.turns.push_back(job->reads.route);
  job->queued = true;
  of_client.push_back(std::move(job));
  ++waiting_;
}

bool PageQueue::may_run(AttachmentId attachment, const Lane& lane) const {
  if (!attachments_.attached(attachment)) return true;  // Only to be dropped.
  return lane.running < options_.max_running_pages_per_agent &&
         attachments_.backlog(attachment) < options_.page_backlog;
}

void PageQueue::release_into(std::deque<ReadJobPtr>& jobs) {
  for (size_t passed = 0; passed < turns_.size() && running_ < options_.max_running_pages;
       turns_.pop_front()) {
    const AttachmentId attachment = turns_.front();
    Lane& lane = lanes_.at(attachment);
    if (may_run(attachment, lane)) {
      jobs.push_back(lane.take_next());
      --waiting_;
      ++lane.running;
      ++running_;
      passed = 0;
    } else {
      ++passed;
    }
    if (!lane.waiting.empty()) turns_.push_back(attachment);
  }
}

void PageQueue::on_answered(AttachmentId attachment) {
  Lane& lane = lanes_.at(attachment);
  --running_;
  if (--lane.running == 0 && lane.waiting.empty()) lanes_.erase(attachment);
}

}  // namespace larch::server
