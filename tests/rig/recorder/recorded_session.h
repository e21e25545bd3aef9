#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "calls.h"
#include "record.h"

namespace rig {

struct Step {
  Cell cell;
  std::string text;
};

struct Outcome {
  larch::Status status = larch::Status::ok;
  std::string answer;

  bool ok() const { return status == larch::Status::ok; }
};

// A session with every call and answer written to the record.
class RecordedSession {
 public:
  RecordedSession(Record& record, std::string tag) : record_(record), tag_(std::move(tag)) {}
  virtual ~RecordedSession() = default;

  // Sends the steps together and waits for them. A lock call is cancelled if it outlasts `cancel_after`.
  std::vector<Outcome> run(const std::vector<Step>& steps, larch::Timeout cancel_after = {}) {
    return run_together(steps, cancel_after);
  }
  virtual Outcome run_one(const Step& step) { return run({step}).front(); }
  // Makes the calls in a deferred scope, `gap` apart. Their answers are recorded at its
  // barrier.
  virtual std::vector<Outcome> run_deferred(const std::vector<Step>& steps,
                                            std::chrono::microseconds /*gap*/) {
    return run(steps);
  }
  virtual void abandon() = 0;
  virtual bool ended() const = 0;
  // From any thread.
  virtual void record_state() {}

 protected:
  virtual std::vector<Outcome> run_together(const std::vector<Step>& steps, larch::Timeout cancel_after) = 0;
  // Returns the call's number.
  int64_t record_call(const Step& step) {
    note("> " + step.cell.text() + " " + step.text);
    return calls_++;
  }
  void record_answer(int64_t call, const std::string& text) {
    note("< " + std::to_string(call) + " " + text);
  }
  void note(const std::string& event) { record_.add(number_, event); }

  Record& record_;
  const std::string tag_;
  const int number_ = ++sessions;

 private:
  static inline std::atomic<int> sessions;
  int64_t calls_ = 0;
};

}  // namespace rig
