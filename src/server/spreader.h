#pragma once

#include "consensus/raft.h"
#include "server/links.h"
#include "server/options.h"

namespace larch::server {

// A machine runs out of packets before anything else. When a leader gets too many, it sends agents through
// its followers, which answer their reads and pass the rest on in batches. That costs those agents a round
// trip, so they are called back once it is quiet.
class Spreader {
 public:
  Spreader(const consensus::Raft& raft, Links& links, const Options& options, Instant now)
      : raft_(raft), links_(links), options_(options), counted_from_(now), busy_at_(now) {}

  // Messages that arrive together from one agent count as one packet.
  void count(Instant now, Path path, const wire::Message& message);
  void poll(Instant now);

 private:
  void send_away(Instant now, double share);
  void call_back();

  const consensus::Raft& raft_;
  Links& links_;
  const Options& options_;
  Instant counted_from_;
  Instant busy_at_;
  std::pair<Instant, Path> last_;
  uint64_t direct_ = 0;
  uint64_t relayed_ = 0;
  int busy_periods_ = 0;  // In a row.
  size_t turn_ = 0;
};

}  // namespace larch::server
