#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/time.h"
#include "gtm/library/engine/interpreter.h"

// Takes the engine back to an earlier state, so that nothing can tell that it ever went on. While there is a
// checkpoint, the engine does nothing that can't be undone, and none of its signal handlers runs.
// Only the engine's thread may call these, and all but the questions need signals postponed.
namespace larch::gtm::rewind {

enum class Cause : uint8_t {
  // For these the owner must call drop() or go_back().
  barrier,  // The engine is about to do what can't be undone: input, output, a wait, a call-out, the exit.
  fault,    // It has crashed. After drop() its own handler runs. Going back is wiser, whatever was guessed.
  memory,   // It has taken much memory since the checkpoint.
  // For these it may also do neither.
  signal,    // A handler is waiting to run. If the checkpoint stays, the owner is asked again soon.
  deadline,  // See set_deadline(). It is told once.
};

// Whoever takes the checkpoints.
class Owner {
 public:
  // Called only while there is a checkpoint, with signals postponed, and where the owner may allocate, wait
  // and go back. `what` is a constant word for metrics, such as "write", "hang" or "SIGINT".
  // A signal or the deadline is told only where the engine's own code was running and signals were not
  // postponed. The others are told even if it is the library that has called the engine.
  virtual void must_settle(Cause cause, std::string_view what) = 0;
  // The engine is about to read the time of day, and there is a checkpoint. Signals are postponed. Unless
  // this allows it, that is a barrier.
  virtual bool allows_clock(bool is_input_shut_out) { return !is_input_shut_out; }
  // The engine is going past a barrier, whether or not there was a checkpoint. It may be in a signal handler,
  // so this should only set a flag.
  virtual void after_barrier() {}
  // The program may learn something from outside, before the library is next called. The same holds here.
  virtual void on_input() {}
  virtual void after_clock(int64_t /*second*/) {}  // The engine has read the time of day.

 protected:
  ~Owner() = default;
};

// Call both before the engine starts: the first before any hook but that of signals, and the second after
// all. They do nothing unless the settings ask for runs, and `is_mumps`.
void prepare(const Interpreter& interpreter, const Settings& settings, bool is_mumps);
void enclose();
bool is_prepared();
void set_owner(Owner& owner);

// Empty if a checkpoint may be taken now. Otherwise a constant clause for an operator, to follow "as".
// The first call opens a few descriptors.
std::string_view why_impossible();

// Whether on_input() and after_clock() tell of all that it can learn, until one of them is next called.
bool sees_all_inputs();

bool has_checkpoint();
Duration cost_of_checkpoint();  // At about its worst, if one were taken now.

// Returns false, and then true again after each go_back(), with errno and the postponing of signals as they
// were. There must be no checkpoint yet. The whole C stack is restored but not the library's heap, so no
// caller's frame may own memory: it would free that once for each return.
[[nodiscard]] bool checkpoint();
// The checkpoint stays, and the deadline is cleared. Callers' destructors don't run.
[[noreturn]] void go_back();
// Makes everything final, and clears the deadline. Waiting handlers run once signals are no longer postponed.
void drop();
// For what the library itself is about to do. It needs no postponing.
void barrier(std::string_view what);
void output_barrier(std::string_view what);  // The same, where the program learns nothing.
// The program believes that it has done something which others can see. So until the checkpoint is dropped or
// gone back to, a look at the clock or at routines is a barrier too, which is named by one of these words.
void shut_out_input();
void shut_out_routines();  // Only those, which the real holder of an assumed lock may be changing.
inline constexpr std::array<std::string_view, 3> kInputs{"clock", "routine", "relink"};
void before_timer();  // That the program sets or reads. It is a clock too.

// Gives back memory that earlier runs have left behind. It does so only if there is no checkpoint, and at
// most once a second. Not in a signal handler.
void shed_memory();

// Replaces any earlier one. kNever clears it. Moving it later costs no system call.
void set_deadline(Instant deadline);
// At each look of a long wait, and at its end. Nothing can be settled meanwhile, and thousands of processes
// that kept trying would fill their machine.
void on_long_wait(bool goes_on);
// Whether a handler is waiting to run. A long wait in the library should look, since
// run_postponed_handlers() does nothing while there is a checkpoint.
bool has_waiting_signal();
// Tells the owner of a waiting signal or a passed deadline now, and costs a load if there is none. Call it
// at the top of each request: a program that lives in the library is seldom caught in the engine's code.
void safe_point();

// State of the library's that mirrors the engine's, and so must go back with it.
class State {
 public:
  virtual void save() = 0;
  virtual void restore() = 0;  // There may be several for one save().
  virtual void drop() {}

 protected:
  ~State() = default;
};
// For good, and while there is no checkpoint. It may come before prepare().
void keep(State& state);

// The same for variables that are never destroyed and are cheap to copy, as each checkpoint does that.
template <class... T>
void keep_values(T&... variables) {
  const auto keep_one = []<class V>(V& variable) {
    struct Copy final : State {
      explicit Copy(V& of) : variable(of) {}
      void save() override { copy.emplace(variable); }
      void restore() override { variable = *copy; }
      V& variable;
      std::optional<std::remove_volatile_t<V>> copy;
    };
    keep(*new Copy(variable));
  };
  (keep_one(variables), ...);
}

}  // namespace larch::gtm::rewind
