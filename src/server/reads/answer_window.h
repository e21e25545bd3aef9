#pragma once

#include <deque>

#include "base/check.h"
#include "server/leader/proposer.h"

namespace larch::server {

// Bounds what a leader has sent to readers since its last committed entry was sent, so that their answers
// can't queue up in the network ahead of Raft.
class AnswerWindow {
 public:
  AnswerWindow(const consensus::Raft& raft, Proposer& proposer, size_t most_bytes)
      : raft_(raft), proposer_(proposer), most_bytes_(most_bytes) {}

  bool is_full() {
    for (; !sent_.empty() && sent_.front().after < raft_.commit_index(); sent_.pop_front()) {
      LARCH_CHECK(bytes_ >= sent_.front().bytes);
      bytes_ -= sent_.front().bytes;
    }
    return bytes_ >= most_bytes_;
  }
  void add(size_t bytes) {
    if (bytes == 0) return;
    if (sent_.empty() || sent_.back().after != raft_.last_index()) sent_.push_back({raft_.last_index()});
    sent_.back().bytes += bytes;
    bytes_ += bytes;
    if (bytes_ > most_bytes_ / 8) proposer_.want_entry();
  }

 private:
  struct Sent {
    Index after;  // The log's last entry at the time.
    size_t bytes = 0;
  };

  const consensus::Raft& raft_;
  Proposer& proposer_;
  const size_t most_bytes_;
  std::deque<Sent> sent_;
  size_t bytes_ = 0;
};

}  // namespace larch::server
