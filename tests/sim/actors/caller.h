#pragma once

#include <memory>

#include "client/loop/core.h"
#include "sim/history.h"

namespace larch::sim {

// A session whose every call and answer goes into the History.
class Caller {
 public:
  Caller(Timeline& timeline, History& history, client::Core& core, const std::string& process,
         SessionOptions options);
  ~Caller();
  Caller(const Caller&) = delete;
  Caller& operator=(const Caller&) = delete;

  // Like the blocking library, it asks the process's cache first. So `done` may run inside the call.
  void read(const Read& read, const Callback& done);
  void execute(const Command& command, const Callback& done);
  // As in a deferred scope. `done` runs inside the call if the library accepts it.
  void defer(const Command& command, const Callback& done);
  void commit(const Commit& commit, Attempt attempt, const Callback& done);
  void end_failed_try(const std::vector<Observation>& observed);  // They too must be of one instant.
  void end_local_transaction(const History::Start& start, const std::vector<Observation>& observed);
  void barrier(const Callback& done);
  // For a call that is about to be made on the session itself. Each returns its callback.
  Callback checking(const Read& read, const Callback& done, Place place = Place::last);
  Callback checking_unleased(const Read& read, const Callback& done);
  Callback checking(const Command& command, const Callback& done, Attempt attempt = {});
  Callback sending(const Command& command, Attempt attempt, const Callback& done);  // With its lock steps.
  void begin_unlock(const Command& command) { History::begin_unlock(diary_, command); }  // Before that.
  std::optional<Result> try_execute(Command& command, Deferral deferral = Deferral::no);
  client::Session& queue() { return session_->queue(); }
  AsyncSession& session() { return *session_; }
  const History& history() const { return history_; }
  const Diary& diary() const { return diary_; }
  bool ended() const;

 private:
  void check_status(const Result& result);
  void send(const Command& command, Deferral deferral, const Callback& done);
  void on_accepted(const Command& command);
  void on_lock_answered(const GrantWatch::Start& start, const Lock& lock, const Result& result);
  void acknowledge(size_t writes);  // Those deferred among the session's first so many.

  Timeline& timeline_;
  History& history_;
  Diary& diary_;
  std::unique_ptr<client::SessionHandle> session_;
  std::deque<size_t> deferred_;          // Unacknowledged writes, by their place in the diary.
  size_t writes_before_letting_go_ = 0;  // Before its close, or its last unlock that timed out.
  size_t locks_answered_ = 0;            // Of those sent.
};

}  // namespace larch::sim
