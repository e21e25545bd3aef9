#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "tree/move_position.h"
#include "wire/session_messages.h"

namespace larch {
namespace client {
class ProcessHost;
}
namespace net {
class Loop;
}

// Runs on the client's loop, exactly once, never inside the call that it answers, and in the order of the
// session's calls. It may make further calls.
using Callback = std::function<void(Result)>;

using Call = std::variant<Read, Command>;

// Where a further step of something already begun, such as a walk or a held lock, goes in the session's
// order. It is never aborted behind a lock that had failed before, and never refused for want of room.
enum class Place {
  kept,  // That of the read, or the turn, whose callback makes it. Several keep their order.
  last,  // It depends on no earlier call, so no lock's failure aborts it.
};

inline constexpr size_t kMaxQueuedCalls = 1 << 20;  // Of one session. A further call throws `limit`.

enum class SessionState {
  opening,
  live,
  in_doubt,  // The lease may have run out, so locks may be lost. Ends when the cluster is heard again.
  expired,
  closed,
};

// Whether a write with no result may return before it is acknowledged. That saves a round trip for each. It
// is off by default, since the program must then call the barrier before it tells anyone of its work. Turn it
// on for a run of writes. journal/deferred-writes.md has the reasons.
enum class Deferral { no, yes };

enum class DeferredState {
  acknowledged,  // Every deferred write is on two disks, so a barrier would add nothing.
  unfinished,
  lost,  // The session has ended without acknowledging some. What applied is a prefix.
};

struct SessionOptions {
  std::optional<wire::Owner> owner;  // By default, this process.
  // A call that has waited this long, beyond a lock's own wait, ends as `unavailable` or `outcome_unknown`.
  // None retries for ever.
  std::optional<Duration> give_up_after;
  std::function<void(SessionState)> on_state;
  // For an M process, which must have no thread for callbacks: `on_state` is called on the loop's instead.
  // So it must return at once, and make no call.
  bool reports_on_loop = false;
  // Asked before each renewal, for a session that is run on behalf of another process. Only for an
  // AsyncClient.
  std::function<bool()> is_alive;
  // Opens none, but follows one that an ended process had, and never renews or closes it. Make only reads,
  // which fail once it has ended.
  std::optional<wire::Credentials> watch;
  // False if the program is never told of a grant's `after_expiry`. The warning then stays for the next
  // holder.
  bool shows_warnings = true;
  // Its threads don't exclude each other, since they take turns at one program. An AsyncClient's never do.
  bool has_one_holder = false;
  // It outlasts 15 minutes of silence, if it neither holds nor awaits a lock but that of its $JOB.
  bool wants_reprieves = false;
};

// An ordered, exactly-once session. Calls may be made at once, and any number may be unanswered.
// Destroying it closes it after the calls already made, without calling back. A lock call with no write
// behind it is cancelled. In a forked child, its calls throw `invalid`.
class AsyncSession {
 public:
  virtual ~AsyncSession() = default;
  virtual void read(Read read, Callback done) = 0;
  // Answers at once if no call is unanswered and this process's cache holds the answer.
  virtual std::optional<Result> try_read(const Read& read) = 0;
  // The latest point as of which an answer from this process's cache is known to hold still, or none.
  virtual LogPoint restamp(const Provenance& /*provenance*/) const { return {}; }
  virtual Vintage newest_vintage() const { return 0; }  // Of the copies that this process has had.
  // In a read's callback: shows the ok answers that have come for the reads behind it, until that says no.
  virtual void peek_at_answers(absl::FunctionRef<bool(const Read&, const Result&)> /*visit*/) const {}
  // The subtree at whose edge the agent's rights end a query. Empty if they don't.
  virtual Key edge_of(const Query& /*query*/) const { return {}; }
  virtual void execute(Command command, Callback done) = 0;
  virtual void follow_up(Call step, Place /*place*/, Callback done) {
    if (auto* asked = std::get_if<Read>(&step)) return read(std::move(*asked), std::move(done));
    execute(std::get<Command>(std::move(step)), std::move(done));
  }
  // Instead of a kept step that has failed before it could be sent, so that a barrier knows of that.
  virtual void fail_in_place(Result failure, Callback done) { done(std::move(failure)); }
  // Holds a place for a step that can be made only once the earlier calls are answered.
  virtual void await_turn(Callback done) { read(Get{kPositionNode}, std::move(done)); }
  // The same, for a further step. Nothing behind it is sent until its callback has run.
  virtual void hold_place(Place /*place*/, Callback done) { await_turn(std::move(done)); }
  // The program now waits for a step that was made ahead of it, so the timeout counts from here.
  virtual void begin_wait() {}
  // Whether a call that is made now may end as `aborted`.
  virtual bool has_lock_in_doubt() { return false; }
  virtual uint64_t writes_made() const { return 0; }                                   // It rises with each.
  virtual size_t count_of(const Key& /*name*/, LockMode /*mode*/) const { return 0; }  // Of its locks.
  // If that still exists when the session closes, it is sent first.
  virtual void restore_at_close(const std::weak_ptr<const RestoreWarning>& /*warning*/) {}
  // Answers at once, and may take the command, if it is a covered lock or unlock or a write that it can
  // defer. If not, the command is as it was: execute() it, and await the answer.
  virtual std::optional<Result> try_execute(Command& /*command*/, Deferral /*deferral*/) {
    return std::nullopt;
  }
  // Answers ok once every write deferred so far is acknowledged. It waits for no other call.
  virtual void barrier(Callback done) { done({}); }
  virtual DeferredState deferred_state() const { return DeferredState::acknowledged; }
  bool has_deferred() const { return deferred_state() != DeferredState::acknowledged; }
  // Ends the earliest unanswered Lock as `cancelled`, unless its outcome is already decided. With a
  // CloseSession queued, it ends every Lock ahead of that.
  virtual void cancel_lock() = 0;
  // Cancels any wait and stops renewing, so that the locks end with the lease. No callback follows.
  virtual void abandon() = 0;
  virtual SessionId id() const = 0;  // None while opening.
  // The id of the cluster that it is in, whichever agent leads there. Empty while opening.
  virtual std::string cluster() const { return {}; }
  // Whom it works for, from the next call on, as operators see it. Throws `limit` beyond 64 bytes.
  virtual void set_label(const std::string& /*label*/) {}
  virtual wire::Credentials credentials() const { return {id()}; }
  virtual SessionState state() const = 0;

  // For a block, whose commit must go on though this handle is destroyed meanwhile. Calls on the result are
  // called back even then, and it lasts until they are.
  virtual AsyncSession& lasting() { return *this; }
  virtual bool is_silenced() const { return false; }  // Destroyed or abandoned.
};

struct ClientOptions {
  // Socket paths, tried in turn. By default, the comma-separated ones of the variable LARCH_AGENT.
  std::vector<std::string> agents;
  size_t cache_bytes = 32 << 20;  // Of copies of the agent's ranges.
  // For an M process. It is called on the loop's thread, so it must return at once and make no call.
  std::function<void(JobSignal)> on_signal;
};

// The paths in a list with commas between them.
std::vector<std::string> sockets_in(std::string_view list);

// Any number of sessions over one connection to an agent. It reconnects, retries and renews by itself.
// It and its sessions are used only on the loop's thread, and it must outlive them.
class AsyncClient {
 public:
  AsyncClient(net::Loop& loop, ClientOptions options);
  ~AsyncClient();

  std::unique_ptr<AsyncSession> open(SessionOptions options = {});
  // True until every session has finished closing. A program keeps its loop running until then.
  bool has_sessions() const;
  bool can_keep_deadlines() const;  // Of commits. Not in a format before 8.

 private:
  std::unique_ptr<client::ProcessHost> host_;
};

}  // namespace larch
