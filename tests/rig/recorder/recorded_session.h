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

// A session of the client library, with every call and answer written to the record.
class RecordedSession {
 public:
  RecordedSession(larch::Client& client, Record& record, std::string tag, larch::Timeout give_up_after);

  // Sends the steps together and waits for them. A lock call is cancelled if it outlasts `cancel_after`.
  std::vector<Outcome> run(const std::vector<Step>& steps, larch::Timeout cancel_after = {});
  // As a blocking read does, this tries the process's own copies first.
  Outcome run_one(const Step& step);
  void abandon();
  bool ended() const;
  // From any thread.
  void record_state();

 private:
  int64_t record_call(const Step& step);
  Outcome record_outcome(int64_t number, Outcome outcome);
  Outcome walk(const Step& step);

  static inline std::atomic<int> sessions;
  const int number_ = ++sessions;
  Record& record_;
  const std::string tag_;
  larch::Session session_;
  int64_t calls_ = 0;
};

}  // namespace rig
