#pragma once

#include <coroutine>
#include <stdexcept>
#include <variant>
#include <vector>

#include "bench/meter.h"
#include "bench/target.h"
#include "bench/task.h"

namespace larch::bench {

// The session ended, or its last call's outcome can't be known.
struct SessionLost : std::runtime_error {
  using std::runtime_error::runtime_error;
};
// An answer that a correct database can't give.
struct WrongAnswer : std::runtime_error {
  using std::runtime_error::runtime_error;
};
[[noreturn]] void wrong_answer(std::string_view what, const Key& key);
inline void expect(bool holds, std::string_view what, const Key& key) {
  if (!holds) wrong_answer(what, key);
}

// The whole number at the start of the text, or zero, as in M.
int64_t leading_number(std::string_view text);
inline int64_t number_in(const Result& result) { return result.value ? leading_number(*result.value) : 0; }

// A session whose calls are awaited and timed. Each request is timed from the end of the one before, and the
// first from the intended start, so an action's waits add up. Only a lock's timeout is returned as a failure;
// any other is thrown.
class Terminal {
  // What is recorded of a request.
  struct Note {
    std::optional<Wait> wait;
    size_t primitives = 1;
    bool is_read = false;
    bool local = false;
    bool is_barrier = false;
  };

 public:
  using Request = std::variant<Read, Command>;
  struct Barrier {};

  template <class Message>
  class [[nodiscard]] Call {
   public:
    Call(Terminal& terminal, Message message) : terminal_(terminal), message_(std::move(message)) {}

    bool await_ready() {
      note_ = terminal_.note_of(message_);
      result_ = terminal_.try_at_once(message_);
      return note_.local = result_.has_value();
    }
    void await_suspend(std::coroutine_handle<> caller) {
      terminal_.send(std::move(message_), [this, caller](Result result) {
        result_ = std::move(result);
        caller.resume();
      });
    }
    Result await_resume() {
      Result& result = result_.value();
      terminal_.ended(note_, terminal_.last_end_);
      if (!result.ok()) refuse_unless_timeout(result);
      return std::move(result);
    }

   private:
    Terminal& terminal_;
    Message message_;
    Note note_;
    std::optional<Result> result_;
  };

  // Sends every request at once. The results are in the same order.
  class [[nodiscard]] Pipeline {
   public:
    Pipeline(Terminal& terminal, std::vector<Request> requests)
        : terminal_(terminal), requests_(std::move(requests)) {}

    bool await_ready() const { return false; }
    bool await_suspend(std::coroutine_handle<> caller);
    std::vector<Result> await_resume();

   private:
    Terminal& terminal_;
    std::vector<Request> requests_;
    std::vector<Result> results_;
  };

  Terminal(Connection& connection, Meter& meter)
      : connection_(connection), meter_(meter), session_(connection.open()) {}

  void defer_writes(Deferral how) { deferring_ = how; }
  void begin(Instant intended) { intended_ = last_end_ = intended; }
  Instant last_end() const { return last_end_; }
  uint64_t commands() const { return commands_; }  // Writes and lock calls so far.
  // Gives up the session, whose locks end with its lease, and opens another.
  void replace_session();

  Call<Read> read(Read read) { return {*this, std::move(read)}; }
  Call<Read> get(Key key) { return read(Get{std::move(key)}); }
  Call<Read> data(Key key) { return read(Data{std::move(key)}); }
  Call<Read> next(Key key) { return read(Order{std::move(key)}); }
  Call<Read> previous(Key key) { return read(Order{std::move(key), true}); }

  Call<Command> execute(Command command) { return {*this, std::move(command)}; }
  Call<Command> set(Key key, std::string value) { return execute(Set{std::move(key), std::move(value)}); }
  Call<Command> increment(Key key) { return execute(Increment{std::move(key)}); }
  Call<Command> kill(Key key) { return execute(Kill{std::move(key)}); }
  Call<Command> lock(Key name, std::optional<std::chrono::milliseconds> timeout = {},
                     LockMode mode = LockMode::exclusive) {
    return execute(Lock{{std::move(name)}, mode, timeout});
  }
  Call<Command> unlock(Key name, LockMode mode = LockMode::exclusive) {
    return execute(Unlock{{std::move(name)}, mode});
  }
  Call<Command> close() { return execute(CloseSession{}); }

  // Waits for the deferred writes, if there are any.
  Task<> barrier();
  // Runs the job now, or if writes are deferred, after the next barrier.
  void once_acknowledged(std::function<void()> job);

  Pipeline pipeline(std::vector<Request> requests) { return {*this, std::move(requests)}; }

  // For a session that runs whole programs, whose requests are counted but not timed.
  AsyncSession& session() { return *session_; }
  void ran(size_t reads, size_t commands);
  void record(Wait kind, Duration waited) { meter_.wait(kind, intended_, waited); }
  static void refuse_unless_timeout(const Result& result);

 private:
  static Note note_of(const Read& read);
  static Note note_of(const Command& command);

  static Note note_of(Barrier /*barrier*/) { return {.primitives = 0, .is_barrier = true}; }

  std::optional<Result> try_at_once(const Read& read);
  std::optional<Result> try_at_once(Command& command);
  static std::optional<Result> try_at_once(Barrier /*barrier*/) { return std::nullopt; }
  void send(Read read, Callback done);
  void send(Barrier /*barrier*/, Callback done) { session_->barrier(std::move(done)); }
  void send(Command command, Callback done) { session_->execute(std::move(command), std::move(done)); }
  void ended(const Note& note, Instant began);

  Connection& connection_;
  Meter& meter_;
  std::unique_ptr<AsyncSession> session_;
  Instant intended_;
  Instant last_end_;
  uint64_t commands_ = 0;
  Deferral deferring_ = Deferral::no;
  std::vector<std::function<void()>> after_barrier_;
};

}  // namespace larch::bench
