#pragma once

#include <memory>

#include "client/core.h"
#include "sim/history.h"

namespace larch::sim {

// A session whose every call and answer goes into the History.
class Caller {
 public:
  Caller(Timeline& timeline, History& history, client::Core& core, const std::string& process,
         std::optional<Duration> give_up_after);
  ~Caller();
  Caller(const Caller&) = delete;
  Caller& operator=(const Caller&) = delete;

  // Like the blocking library, it asks the process's cache first. So `done` may run inside the call.
  void read(const Read& read, const Callback& done);
  void execute(const Command& command, const Callback& done);
  AsyncSession& session() { return *session_; }
  const Diary& diary() const { return diary_; }
  bool ended() const;

 private:
  void check_status(const Result& result);

  Timeline& timeline_;
  History& history_;
  Diary& diary_;
  std::unique_ptr<AsyncSession> session_;
};

}  // namespace larch::sim
