#include "bench/terminal.h"

#include <fmt/format.h>

#include <charconv>

#include "base/overloaded.h"

namespace larch::bench {

void wrong_answer(std::string_view what, const Key& key) {
  throw WrongAnswer(fmt::format("{}: ^{}({})", what, key.name(), fmt::join(key.subscripts(), ",")));
}

int64_t leading_number(std::string_view text) {
  int64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

Terminal::Note Terminal::note_of(const Read& read) {
  const Wait wait =
      std::visit(Overloaded{[](const Get&) { return Wait::get; }, [](const Data&) { return Wait::data; },
                            [](const Page&) { return Wait::page; }, [](const auto&) { return Wait::order; }},
                 read);
  return {.wait = wait, .is_read = true};
}

Terminal::Note Terminal::note_of(const Command& command) {
  return std::visit(
      Overloaded{
          [](const Update& update) {
            if (std::holds_alternative<Increment>(update)) return Note{Wait::increment};
            return Note{std::holds_alternative<Kill>(update) ? Wait::kill : Wait::set};
          },
          [](const Atomic& atomic) {
            return Note{Wait::atomic, atomic.conditions.size() + atomic.updates.size()};
          },
          // Workloads give a lock a time limit only where it waits for a person, and report that apart.
          [](const Lock& lock) {
            if (!lock.timeout) return Note{Wait::lock};
            return lock.timeout > 0ms ? Note{} : Note{Wait::try_lock};
          },
          [](const Unlock&) { return Note{Wait::unlock}; },
          [](const auto&) {
            return Note{{}, 0};
          }},
      command);
}

void Terminal::refuse_unless_timeout(const Result& result) {
  if (result.ok() || result.status == Status::lock_timeout) return;
  const std::string what = fmt::format("{}: {}", name_of(result.status), result.value.value_or(""));
  switch (result.status) {
    case Status::expired:
    case Status::unknown_session:
    case Status::unavailable:
    case Status::outcome_unknown:
      throw SessionLost(what);
    default:
      throw WrongAnswer("a request was refused as " + what);
  }
}

void Terminal::ended(const Note& note, Instant began) {
  last_end_ = BootClock::now();
  if (note.wait) meter_.wait(*note.wait, intended_, last_end_ - began);
  meter_.requests_ended(note.primitives, last_end_);
  if (note.is_read) meter_.count(Count::reads, last_end_);
  if (!note.is_read && !note.is_barrier) ++commands_;
  if (note.local && note.is_read) meter_.count(Count::local_reads, last_end_);
}

void Terminal::ran(size_t reads, size_t commands) {
  last_end_ = BootClock::now();
  meter_.requests_ended(reads + commands, last_end_);
  commands_ += commands;
}

std::optional<Result> Terminal::try_at_once(const Read& read) { return session_->try_read(read); }

std::optional<Result> Terminal::try_at_once(Command& command) {
  return session_->try_execute(command, deferring_);
}

void Terminal::send(Read read, Callback done) { session_->read(std::move(read), std::move(done)); }

Task<> Terminal::barrier() {
  if (session_->has_deferred()) co_await Call<Barrier>(*this, {});
  for (const auto& job : std::exchange(after_barrier_, {})) job();
}

void Terminal::once_acknowledged(std::function<void()> job) {
  if (!session_->has_deferred()) return job();
  after_barrier_.push_back(std::move(job));
}

void Terminal::replace_session() {
  after_barrier_.clear();
  session_->abandon();
  session_ = connection_.open();
}

bool Terminal::Pipeline::await_suspend(std::coroutine_handle<> caller) {
  const Instant began = terminal_.last_end_;
  results_.reserve(requests_.size());
  for (Request& request : requests_) {
    Note note = std::visit([](const auto& message) { return note_of(message); }, request);
    if (auto result = note.is_read ? terminal_.session_->try_read(std::get<Read>(request)) : std::nullopt) {
      note.local = true;
      terminal_.ended(note, began);
      results_.push_back(*std::move(result));
      continue;
    }
    Callback done = [this, caller, note, began](Result result) {
      terminal_.ended(note, began);
      results_.push_back(std::move(result));
      if (results_.size() == requests_.size()) caller.resume();
    };
    std::visit([&](auto& message) { terminal_.send(std::move(message), std::move(done)); }, request);
  }
  return results_.size() < requests_.size();
}

std::vector<Result> Terminal::Pipeline::await_resume() {
  for (const Result& result : results_) refuse_unless_timeout(result);
  return std::move(results_);
}

}  // namespace larch::bench
