#pragma once

#include "client/client.h"
#include "client/runs/run.h"

namespace larch {

// Makes each call of a function one run on a blocking session. To rewind, it calls the function again.
class WholeRuns : RunSource {
 public:
  explicit WholeRuns(Session session) : session_(std::move(session)) {}

  // `work` returns false if a call has failed, or must be awaited. It is `conflict` if nothing applied.
  Result make(absl::FunctionRef<bool(Run&)> work) {
    using Step = Run::Next::Step;
    for (run_.begin();;) {
      Run::Next next = work(run_) ? run_.end() : Run::Next{Step::await_calls, run_.abandon()};
      while (next.step == Step::ask) next = run_.on_answer(await(std::move(next.calls)));
      const bool has_calls = !next.calls.empty();
      const Result answer = await(std::move(next.calls));
      if (next.step == Step::await_calls)
        return Result::failure(Status::conflict, "its calls must be awaited");
      if (next.step != Step::try_again) return next.result;
      if (has_calls) run_.on_claimed(answer);
    }
  }
  Session& session() { return session_; }

 private:
  std::optional<Result> try_read(const Read& read) override { return session_.try_read(read); }
  Result read(const Read& read) override { return session_.read(read); }
  LogPoint restamp(const Provenance& provenance) override { return session_.restamp(provenance); }
  Instant stamped_at() override { return session_.stamped_at(); }
  Instant now() override { return BootClock::now(); }
  Result await(std::vector<Call> calls) {
    return calls.empty() ? Result() : session_.pipeline(std::move(calls)).back();
  }

  Session session_;
  Run run_{*this};
};

}  // namespace larch
