// The library as it is for the program in setup/proof.cpp, and for tests. There is no cluster, and M code
// takes the checkpoints itself, by $VIEW with these keywords:
//
// - "#start", N: takes the start. The owner goes back the next N times that it is told anything, then drops.
//   It gives the number of rewinds since the start.
// - "#back": goes back to the start.
// - "#drop".
// - "#deadline", MICROSECONDS.
// - "#told": what the owner has been told since the start.
// - "#took": the microseconds of the last checkpoint, or of "#back".
// - "#why": why_impossible().
#include <csignal>
#include <cstdlib>
#include <ctime>

#include "gtm/library/engine/signals.h"
#include "gtm/library/guards/interrupts.h"
#include "gtm/library/rewind/rewind.h"

namespace larch::gtm::rewind {
namespace {

class Prover final : public Owner {
 public:
  // Signals are postponed. The answer lasts until the next call.
  std::string_view obey(std::string_view keyword, int number) {
    if (keyword == "#why") return why_impossible();
    if (keyword == "#told") return told_;
    if (keyword == "#took") return answer_ = std::to_string(took_ / 1us);
    began_ = BootClock::now();
    if (keyword != "#start" && !has_checkpoint()) return "-1";
    if (keyword == "#back") undo();
    if (keyword == "#deadline") set_deadline(BootClock::now() + number * 1us);
    if (keyword == "#drop" || keyword == "#start") drop();
    if (keyword == "#start") {
      if (!why_impossible().empty()) return why_impossible();
      told_.clear();
      rewinds_ = 0;
      doomed_ = number;
      (void)checkpoint();
      took_ = BootClock::now() - began_;
    }
    return answer_ = std::to_string(rewinds_);
  }

 private:
  void must_settle(Cause /*cause*/, std::string_view what) override {
    note(what);
    if (doomed_-- > 0) undo();
    drop();
  }
  bool allows_clock(bool /*is_input_shut_out*/) override {
    if (!told_.ends_with("clock")) note("clock");
    return true;
  }

  void note(std::string_view what) { told_.append(told_.empty() ? "" : " ").append(what); }
  [[noreturn]] void undo() {
    ++rewinds_;
    go_back();
  }

  Instant began_;
  Duration took_{};
  int doomed_ = 0;
  int rewinds_ = 0;
  std::string told_;
  std::string answer_;
};

// A rewind that goes wrong may leave a loop, or a wait for ever.
void limit_life() {
  sigevent event{.sigev_signo = SIGKILL, .sigev_notify = SIGEV_SIGNAL};
  const itimerspec setting{.it_value = {.tv_sec = 60}};
  timer_t timer{};
  if (::timer_create(CLOCK_MONOTONIC, &event, &timer) == 0) ::timer_settime(timer, 0, &setting, nullptr);
}

}  // namespace

// From preload.c, in place of larch_attach.
extern "C" void larch_attach_proof(int is_mumps) {
  limit_life();
  const Settings settings{
      .layout = Layout::parse(std::getenv("larch_gtm_proof")),  // NOLINT(concurrency-mt-unsafe)
      .runs = true};
  const Interpreter& interpreter = *new Interpreter(settings.layout);
  intercept_signal_handlers(interpreter.engine());
  prepare(interpreter, settings, is_mumps != 0);
  guard_interrupts(interpreter);
  Prover& prover = *new Prover;
  set_owner(prover);
  // The arguments are their count, the result, the keyword, and perhaps a number.
  interpreter.before(Operation::view_function, [&](Call& call) {
    const std::string_view keyword = call.argument<Value*>(2)->string();
    if (!keyword.starts_with('#')) return;
    const long number = call.argument<int>(0) > 2 ? std::lround(call.argument<Value*>(3)->number()) : 0;
    const SignalsPostponed postponed;
    Value answer = Value::of(prover.obey(keyword, static_cast<int>(number)));
    interpreter.original<void(int, Value*, ...)>(Operation::concatenate)(2, call.argument<Value*>(1),
                                                                         &answer);
    call.skip();
  });
  enclose();
}

}  // namespace larch::gtm::rewind
