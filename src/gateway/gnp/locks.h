#pragma once

#include <functional>
#include <optional>

#include "gateway/common/translator.h"
#include "gateway/gnp/holds.h"

namespace larch::gnp {

// The lock half of one connection. It takes one request at a time, and each ends with one call of `finish`,
// at once or later, with the reply or with nothing where GT.M expects none.
class Locks {
 public:
  using Finish = std::function<void(std::string reply)>;
  Locks(gateway::Peer& peer, AsyncSession& session, Finish finish);

  void handle(LockRequest request);
  void handle(AwaitLock request);
  void handle(CancelLock request);
  void handle(SuspendLock request);
  void handle(ResumeLock request);
  void handle(const Release& request);
  void handle(ReleaseAll request);

  // Another request has arrived, so the client has given up any wait. That wait will finish with no reply.
  void interrupt();
  // The client has moved on to other work, so it has seen the outcome of its last LOCK.
  void settle();
  // The frame that would have ended a long list was malformed.
  void drop_parts() {
    parts_.clear();
    has_stale_part_ = false;
  }

  // True while an urgent cancel could still come.
  bool unsettled() const { return attempt_.has_value(); }
  bool holds_any() const { return !holds_.empty(); }
  bool may_hold_any() const { return holds_any() || attempt_.has_value(); }

 private:
  enum class Answer { none, grant, suspended, error };
  // One LOCK or ZALLOCATE command, from its first frame until the client is known to have seen its outcome.
  struct Attempt {
    LockRequest request;
    Instant started;
    std::optional<Holds::Before> grant;
    std::optional<Instant> deadlocked_since;
    std::optional<std::chrono::milliseconds> longest_wait;
    Answer answer_to_wait = Answer::none;
  };
  enum class Wait { none, in_cluster, on_timer, interrupted };

  void add_part(const std::vector<LockName>& names);
  std::optional<Result> fault_of_list() const;
  void refuse_list(const Result& fault);
  void try_now();
  void acquire(std::optional<std::chrono::milliseconds> timeout, Callback done);
  void wait();
  void wait_from(Instant time);
  void on_wait_ended(const Result& result);
  void end_wait_at(Instant time, Result result);
  void end_suspending_at(Instant time, std::string reply);
  void when_client_can_read(Instant time, std::function<void(gateway::Activity)> task);
  void wait_again_once_awake();
  void drop_wait();
  std::vector<Key> undo_grant();
  void unlock(std::vector<Key> names, std::string reply, const Finish& finish);
  void finish_at(Instant time, std::string reply);
  void finish_once_grant_is_read(Instant time, std::string reply);
  void unless_busy(Instant time, Instant patient_until, std::function<void(gateway::Activity)> task);

  gateway::Peer& peer_;
  AsyncSession& session_;
  Finish finish_;
  Holds holds_;
  std::vector<LockName> parts_;  // A long list of names comes in several frames.
  bool has_stale_part_ = false;
  std::optional<Attempt> attempt_;
  Wait wait_ = Wait::none;
};

}  // namespace larch::gnp
