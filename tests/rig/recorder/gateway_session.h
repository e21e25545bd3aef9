#pragma once

#include "recorded_session.h"
#include "relay.h"

namespace rig {

// A program of tests/rig/relays: GT.M with the library inside, or OMI. Each step becomes
// the nearest call that the protocol has, or is left out. The record has only what was sent.
class GatewaySession final : public RecordedSession {
 public:
  // It has ended at once if the relay could not connect.
  GatewaySession(const std::string& command, Record& record, std::string tag);

  void abandon() override;
  bool ended() const override { return expired_ || !connected_; }

 private:
  std::vector<Outcome> run_together(const std::vector<Step>& steps, larch::Timeout cancel_after) override;
  Outcome call(const Step& step);

  const int64_t began_ = record_.now();
  Relay relay_;
  const std::string protocol_;
  bool connected_;
  bool expired_ = false;
};

}  // namespace rig
