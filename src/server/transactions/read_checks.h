#pragma once

#include <deque>
#include <map>

#include "server/leader/submission.h"
#include "server/transactions/latest_writes.h"

namespace larch::server {

// Finds out whether what a transaction read has been written. Only a write that has applied is a rival, since
// one that is merely logged may be a repeat, or fail. So a commit that meets such a write waits for it at the
// gate. Where the history can't tell, the commit waits there for room to be tested by value.
class ReadChecks {
 public:
  ReadChecks(const Proposer& proposer, LatestWrites& writes) : proposer_(proposer), writes_(writes) {}

  // Gives a commit its Reading. Throws Error if its reads are malformed.
  void begin(Submission& submission);
  // For any submission that is about to pass the gate. Brings its Reading up to date. If it is held back,
  // take_woken() will name the session, which must then ask again, or call on_request_gone().
  bool holds_back(const Submission& submission);
  void on_request_gone(SessionId session) { guards_.erase(session); }
  bool will_wake(SessionId session) const;
  std::vector<SessionId> take_woken();
  void on_logged(InputNumber input, const Submission& submission);

  // None, if they are surely unwritten since then, in this term. A write counts whether or not it will apply.
  std::optional<Refusal> doubt_of(const std::vector<Span>& spans, LogPoint since);

 private:
  // Holds back further writes of what a waiting commit has read, or a stream of failing ones would starve it.
  struct Guard {
    const FlatReads* reads = nullptr;
    InputNumber awaited;
  };

  InputNumber date_of(InputNumber input) const { return writes_.date_of(proposer_.point_of(input)); }
  Reading reading_of(ReadSpans& spans) const;
  void look(const Submission& submission);
  std::optional<InputNumber> guard_against(const Submission& submission) const;
  bool has_room_for_proof();
  bool wait(SessionId session, InputNumber awaited);

  const Proposer& proposer_;
  LatestWrites& writes_;
  InputNumber last_write_;
  std::multimap<InputNumber, SessionId> waits_;
  std::map<SessionId, Guard> guards_;
  std::deque<std::pair<InputNumber, size_t>> proofs_;  // The sizes of those left to the state machine.
  size_t proof_bytes_ = 0;
};

}  // namespace larch::server
