#pragma once

#include "recorded_session.h"

namespace rig {

// A session of the client library.
class NativeSession final : public RecordedSession {
 public:
  NativeSession(larch::Client& client, Record& record, std::string tag, larch::Timeout give_up_after);

  // As a blocking read does, this tries the process's own copies first.
  Outcome run_one(const Step& step) override;
  std::vector<Outcome> run_deferred(const std::vector<Step>& steps, std::chrono::microseconds gap) override;
  void abandon() override;
  bool ended() const override;
  void record_state() override;

 private:
  std::vector<Outcome> run_together(const std::vector<Step>& steps, larch::Timeout cancel_after) override;
  Outcome record_outcome(int64_t number, Outcome outcome);
  Outcome walk(const Step& step);

  larch::Session session_;
};

}  // namespace rig
