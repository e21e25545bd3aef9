#include "sim/caller.h"

#include "sim/describe.h"

namespace larch::sim {

Caller::Caller(Timeline& timeline, History& history, client::Core& core, const std::string& process,
               std::optional<Duration> give_up_after)
    : timeline_(timeline), history_(history), diary_(history.open_diary()) {
  session_ = core.open({.owner = wire::Owner{.machine = process, .user = std::to_string(diary_.number)},
                        .give_up_after = give_up_after,
                        .on_state = [this](SessionState state) {
                          if (state == SessionState::live) history_.check_live(diary_);
                          if (state == SessionState::in_doubt) timeline_.tally("sessions in doubt");
                        }});
  diary_.session = session_.get();
}

Caller::~Caller() { diary_.session = nullptr; }

bool Caller::ended() const {
  return session_->state() == SessionState::expired || session_->state() == SessionState::closed;
}

void Caller::check_status(const Result& result) {
  const bool false_expiry = result.status == Status::expired && diary_.expired == Time::max() &&
                            session_->state() != SessionState::closed;
  if (false_expiry || result.status == Status::retry || result.status == Status::invalid ||
      result.status == Status::unknown_session) {
    timeline_.fail("session #{} was told {}", diary_.number, describe(result));
  }
}

void Caller::read(const Read& read, const Callback& done) {
  if (timeline_.tracing()) timeline_.trace("session #{} asks {}", diary_.number, describe(read));
  const Callback checked = [this, start = history_.begin_read(), read, done](Result result) {
    check_status(result);
    history_.end_read(diary_, start, read, result);
    done(std::move(result));
  };
  if (std::optional<Result> cached = session_->try_read(read)) {
    timeline_.tally("reads from a client's cache");
    return checked(std::move(*cached));
  }
  session_->read(read, checked);
}

void Caller::execute(const Command& command, const Callback& done) {
  if (timeline_.tracing()) timeline_.trace("session #{} asks {}", diary_.number, describe(command));
  if (std::holds_alternative<Unlock>(command) || std::holds_alternative<UnlockAll>(command) ||
      std::holds_alternative<CloseSession>(command)) {
    History::begin_unlock(diary_);
  }
  const size_t write = writes_tree(command) ? history_.begin_write(diary_, command) : 0;
  session_->execute(command,
                    [this, command, write, start = history_.begin_lock(diary_), done](Result result) {
                      check_status(result);
                      if (writes_tree(command)) history_.end_write(diary_, write, result);
                      if (frees_locks(command) && result.ok()) history_.end_unlock(diary_);
                      if (const auto* lock = std::get_if<Lock>(&command); lock != nullptr && result.ok()) {
                        history_.on_granted(diary_, start, *lock, result);
                      }
                      done(std::move(result));
                    });
}

}  // namespace larch::sim
