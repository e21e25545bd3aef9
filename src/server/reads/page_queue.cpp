#include "server/reads/page_queue.h"

#include <algorithm>

namespace larch::server {

bool PageQueue::is_for(const wire::Reads& reads) {
  return std::any_of(reads.reads.begin(), reads.reads.end(),
                     [](const Read& read) { return std::holds_alternative<Page>(read); });
}

ReadJob PageQueue::Lane::take_next() {
  const auto client = waiting.find(turns.front());
  turns.pop_front();
  ReadJob job = std::move(client->second.front());
  client->second.pop_front();
  if (client->second.empty()) {
    waiting.erase(client);
  } else {
    turns.push_back(client->first);
  }
  // Else a session that batches its pages would get several times the share of one that doesn't.
  if (!waiting.empty()) job.most_bytes = kPageBytes;
  return job;
}

bool PageQueue::is_clear(LinkId link) const {
  const auto lane = lanes_.find(link);
  return (lane == lanes_.end() || lane->second.waiting.empty()) &&
         attachments_.backlog(link) < options_.page_backlog;
}

void PageQueue::add(ReadJob&& job) {
  Lane& lane = lanes_[job.link];
  if (lane.waiting.empty()) turns_.push_back(job.link);
  std::list<ReadJob>& of_client = lane.waiting[job.reads.route];
  if (of_client.empty()) lane.turns.push_back(job.reads.route);
  job.queued = true;
  of_client.push_back(std::move(job));
  ++waiting_;
}

bool PageQueue::may_run(LinkId link, const Lane& lane) const {
  if (!attachments_.attached(link)) return true;  // Only to be dropped.
  return lane.running < options_.max_running_pages_per_agent &&
         attachments_.backlog(link) < options_.page_backlog;
}

void PageQueue::release_into(std::deque<ReadJob>& jobs) {
  for (size_t passed = 0; passed < turns_.size() && running_ < options_.max_running_pages;
       turns_.pop_front()) {
    const LinkId link = turns_.front();
    Lane& lane = lanes_.at(link);
    if (may_run(link, lane)) {
      jobs.push_back(lane.take_next());
      --waiting_;
      ++lane.running;
      ++running_;
      passed = 0;
    } else {
      ++passed;
    }
    if (!lane.waiting.empty()) turns_.push_back(link);
  }
}

void PageQueue::on_answered(LinkId link) {
  Lane& lane = lanes_.at(link);
  --running_;
  if (--lane.running == 0 && lane.waiting.empty()) lanes_.erase(link);
}

}  // namespace larch::server
