#pragma once

#include <optional>
#include <utility>

#include "state/machine.h"
#include "state/tables.h"

namespace larch::state {

// What time and each message from a client do to the tables, and what is answered.
class Executor {
 public:
  explicit Executor(Tables& tables) : tables_(tables) {}

  void begin_entry(ClusterTime elapsed);
  // With `verdict`, that is the answer, unless the request has had one already.
  void handle(AttachmentId attachment, wire::Request&& request, std::optional<Result> verdict = {},
              const Advice& advice = {});
  void handle(AttachmentId attachment, NoRoom&& refused);
  void handle(AttachmentId attachment, Fenced&& fenced);
  void handle(AttachmentId attachment, const wire::Ping& ping, WallTime date);
  void handle(AttachmentId attachment, const wire::Open& open, WallTime date);
  void handle(const wire::Cancel& cancel);
  void handle(const RaiseFormat& raise);
  void handle(const Ruling& ruling);
  void handle(const ReturnWaits& order);
  // Any session may have been told of a write, lock or unlock that a forced election has lost.
  void doom_all();

  // The answers, and the sessions opened and ended, since the last call.
  Outcome take_outcome() {
    Outcome outcome = std::exchange(outcome_, {});
    outcome_.outgoing.reserve(outcome.outgoing.size() * 5 / 4);  // Each is slow to move.
    return outcome;
  }

 private:
  void answer_repeat(const Caller& caller, Session& session, wire::Request&& request);
  // None: it waits. `retry`: it can't be carried out yet.
  std::optional<Result> execute(Session& session, Command&& command, const Advice& advice = {});
  std::optional<Result> execute_checked(Session& session, Command&& command, const Advice& advice);
  Result apply(const Session& session, Batch&& batch, const Advice& advice);
  bool is_skipped(AttachmentId attachment, const Session& session, const Command& command) const;
  bool is_entry_too_full_for(const Command& command);
  Status resume_or_open(const wire::Open& open, SessionId& id);

  void doom(Session& session);
  void end_session(Session& session, Phase how);
  void fail_wait(Session& session, Result why);
  void grant_waits();
  // Uses the session's next number.
  void conclude(Caller caller, Session& session, Result result);
  void reply(const Caller& caller, SessionId session, RequestNumber number, Result result,
             bool repeat = false);

  Tables& tables_;
  Outcome outcome_;
  size_t pending_before_entry_ = 0;
};

}  // namespace larch::state
