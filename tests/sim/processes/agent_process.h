#pragma once

#include <memory>

#include "agent/core.h"
#include "sim/processes/process.h"
#include "sim/watches/copy_watch.h"

namespace larch::sim {

// The shipped agent core.
class AgentProcess final : public Process {
 public:
  AgentProcess(Timeline& timeline, Network& network, size_t number, agent::Options options,
               const History& history)
      : Process(timeline, network, fmt::format("agent{}", number), wire::Role::agent),
        options_(std::move(options)),
        copies_(timeline, history) {}

  const cache::LeaseTable& lease_table() const { return options_.table; }
  const agent::Counters& counters() const { return core_->counters(); }
  std::string_view leftover() const { return running() ? core_->leftover() : ""; }
  wire::Endpoint& endpoint() override { return *core_; }

 private:
  void on_start() override {
    options_.seed = random().next();
    options_.clients_spin = true;
    if (random().one_in(2)) options_.piece_bytes = 20;
    // A small room is used again and again, and is often full.
    const size_t room_bytes = random().one_in(2) ? 1 << 10 : 64 << 10;
    if (!random().one_in(4)) options_.table = cache::LeaseTable::in_memory(room_bytes);
    core_ = std::make_unique<agent::Core>(*this, options_);
  }
  void after_event() override {
    if (counters().contradictions > 0) timeline().fail("wrong reply: a commit contradicted its receipts");
    copies_.after_event(name(), *core_);
  }
  void on_death() override {
    for (const agent::Metric& metric : agent::kTotals) {
      timeline().tally(fmt::format("agents: {}", metric.name), core_->counters().*metric.value);
    }
    options_.table = {};
    core_.reset();
  }

  agent::Options options_;
  CopyWatch copies_;
  std::unique_ptr<agent::Core> core_;
};

}  // namespace larch::sim
