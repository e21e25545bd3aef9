#pragma once

#include <memory>

#include "agent/core.h"
#include "sim/process.h"

namespace larch::sim {

// The shipped agent core.
class AgentProcess final : public Process {
 public:
  AgentProcess(Timeline& timeline, Network& network, size_t number, agent::Options options)
      : Process(timeline, network, fmt::format("agent{}", number), wire::Role::agent),
        options_(std::move(options)) {}

  wire::Endpoint& endpoint() override { return *core_; }

 private:
  void on_start() override {
    options_.seed = random().next();
    core_ = std::make_unique<agent::Core>(*this, options_);
  }
  void on_death() override {
    for (const auto& [counter, count] : core_->counters().named()) {
      if (counter.ends_with("_total")) timeline().tally(fmt::format("agents' {}", counter), count);
    }
    core_.reset();
  }

  agent::Options options_;
  std::unique_ptr<agent::Core> core_;
};

}  // namespace larch::sim
