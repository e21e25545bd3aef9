#include "server/follower_reads/follower_reader.h"

#include <algorithm>

#include "base/codec.h"

namespace larch::server {
namespace {

// A server that has restarted lacks the views from before.
bool is_for_leader(const Read& read) {
  if (!is_plain(read)) return true;
  const auto* page = std::get_if<Page>(&read);
  return page != nullptr && page->view;
}

std::optional<wire::Fill> without_nodes(std::optional<wire::Fill>& fill) {
  if (!fill) return std::nullopt;
  std::string packed = std::exchange(fill->packed, {});
  wire::Fill outline = *fill;
  fill->packed = std::move(packed);
  return outline;
}

}  // namespace

bool FollowerReader::submit(Instant now, wire::ChannelId channel, const wire::Reads& reads) {
  if (!applied_ || jobs_ >= options_.max_running_drafts || kept_.size() >= options_.max_reads ||
      bytes_ >= options_.max_read_bytes ||
      std::any_of(reads.reads.begin(), reads.reads.end(), is_for_leader)) {
    return false;
  }
  running_[++last_number_] = {channel, applied_, now + options_.draft_patience, reads};
  arrived_.push_back(make_job({.draft = last_number_, .bytes = weight_of(reads), .reads = reads}));
  ++jobs_;
  bytes_ += arrived_.back()->bytes;
  return true;
}

void FollowerReader::on_read(ReadJobPtr job) {
  --jobs_;
  bytes_ -= job->bytes;
  const auto running = running_.extract(job->draft);
  if (!running) return;
  const wire::ChannelId channel = running.mapped().channel;
  if (bytes_ >= options_.max_read_bytes) return for_leader_.push_back({channel, std::move(job->reads)});

  ++counters_.drafts;
  for_leader_.push_back({channel, wire::Draft{job->draft, running.mapped().applied, std::move(job->reads),
                                              std::move(job->seen), without_nodes(job->answers.fill)}});
  const size_t bytes = codec::size_of(job->answers);
  bytes_ += bytes;
  kept_[job->draft] = {channel, bytes, std::move(job->answers)};
}

std::optional<wire::Answers> FollowerReader::on_verdict(const wire::Verdict& verdict) {
  const auto kept = kept_.extract(verdict.draft);
  if (!kept) return std::nullopt;
  bytes_ -= kept.mapped().bytes;
  if (!verdict.accepted) return std::nullopt;

  wire::Answers& answers = kept.mapped().answers;
  answers.as_of = verdict.logged;
  if (answers.fill && verdict.range) {
    answers.fill->logged = verdict.logged;
    answers.fill->id = verdict.range;
    counters_.fill_bytes += answers.fill->packed.size();
  } else {
    answers.fill.reset();
  }
  return std::move(answers);
}

void FollowerReader::end_channel(wire::ChannelId channel) {
  std::erase_if(running_, [&](const auto& each) { return each.second.channel == channel; });
  std::erase_if(kept_, [&](const auto& each) {
    if (each.second.channel == channel) bytes_ -= each.second.bytes;
    return each.second.channel == channel;
  });
}

Instant FollowerReader::poll(Instant now) {
  if (!arrived_.empty()) host_.read(std::exchange(arrived_, {}));
  // Heartbeats still get through a follower whose disk has stalled, so its agents would not leave it.
  for (; !running_.empty(); running_.erase(running_.begin())) {
    Running& oldest = running_.begin()->second;
    if (now < oldest.deadline) return oldest.deadline;
    ++counters_.drafts_given_up;
    for_leader_.push_back({oldest.channel, std::move(oldest.reads)});
  }
  return kNever;
}

}  // namespace larch::server
