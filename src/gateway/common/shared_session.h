#pragma once

#include <list>
#include <memory>
#include <optional>

#include "gateway/common/processes.h"

namespace larch::gateway {

// One session for all the regions of a process. So its locks and updates end together, and the cluster sees
// any cycle that it is in. Each region gets a member, which behaves as a session of its own as long as it
// makes one call at a time: a wait for a lock holds up no other member's call.
//
// The session closes with its last member, or is left to its lease if any was abandoned.
class SharedSession : public std::enable_shared_from_this<SharedSession> {
 public:
  using Open = std::function<std::unique_ptr<AsyncSession>(SessionOptions)>;
  SharedSession(const Open& open, std::optional<wire::Owner> owner);
  ~SharedSession();

  // Of the options, only `is_alive` and `on_state` count, and both must be set. A member that leaves with a
  // lock or unlock unanswered expires the process, since nobody else could free those names.
  std::unique_ptr<AsyncSession> join(SessionOptions options, Process& process);

 private:
  class Member;
  struct Turn {
    const Member* member;  // None once it has left.
    Call call;
    Callback done;
    std::optional<Result> answer{};
    bool is_cancelled = false;

    bool waits() const;
    bool changes_locks() const;
  };

  void advance();
  void start(Turn turn);
  void on_answer(Result result);
  void cancel_lock(const Member& member);
  void leave(const Member& member);

  std::list<const Member*> members_;
  std::list<Turn> queue_;
  std::optional<Turn> current_;  // One at a time, as a lock that fails would abort the calls behind it.
  bool is_making_way_ = false;   // The current wait has been cancelled, and will be made again.
  bool is_advancing_ = false;
  bool is_abandoned_ = false;
  std::unique_ptr<AsyncSession> session_;
};

}  // namespace larch::gateway
