#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

// A leader near its packet budget has sent most of its agents through its followers. Each agent's two clients
// read a node from its cache. After the fault the first also writes its neighbour's, and so depends on that
// lease.
class LostFollower : public Scenario {
 protected:
  static constexpr size_t kAgents = 9;

  void SetUp() override {
    sim::Setup setup = quiet();
    setup.agents = kAgents;
    setup.server.packet_budget = 2500;
    begin(setup);
    for (size_t number = 0; number < 2 * kAgents; ++number) clients_.push_back({&open(number % kAgents)});
    lost = &follower(GetParam() % 2);
    work(3s);
    attachments_before_ = attachments();
    meddling_ = true;
  }

  // Returns the longest wait, counting those that haven't ended.
  Duration work(Duration span) {
    Duration longest{};
    for (const Time end = now() + span; now() < end && !failed(); run(1ms)) {
      for (size_t number = 0; number < clients_.size(); ++number) {
        Client& client = clients_[number];
        if (client.pending) longest = std::max(longest, now() - client.began);
        if (!client.pending || client.pending->has_value()) start_next(number, client);
      }
    }
    return longest;
  }
  uint64_t moves() { return attachments() - attachments_before_; }

  ServerProcess* lost = nullptr;

 private:
  struct Client {
    Caller* caller = nullptr;
    Pending pending;
    Time began;
    int calls = 0;
  };

  uint64_t attachments() {
    uint64_t sum = 0;
    for (AgentProcess& each : world().agents()) sum += each.counters().attachments;
    return sum;
  }
  static Key node_of(size_t number) { return Key::of("P", static_cast<int>(number % kAgents), 1); }
  void start_next(size_t number, Client& client) {
    client.began = now();
    const Key written = meddling_ && number < kAgents ? node_of(number + 1) : Key::of("N");
    client.pending = ++client.calls % 10 == 0 ? start(*client.caller, Increment{written})
                                              : start(*client.caller, Get{node_of(number)});
  }

  std::vector<Client> clients_;
  bool meddling_ = false;
  uint64_t attachments_before_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LostFollower, some_seeds());

TEST_P(LostFollower, OneThatIsKilledStallsNoCallFor50ms) {
  lost->kill();
  EXPECT_LT(work(1500ms), 50ms);
  EXPECT_GT(moves(), 1);
}

TEST_P(LostFollower, OneThatFreezesStallsNoCallFor100ms) {
  lost->pause();
  EXPECT_LT(work(1500ms), 100ms);
  EXPECT_GT(moves(), 1);
  lost->resume();
  EXPECT_LT(work(500ms), 100ms);
}

TEST_P(LostFollower, NeitherAShortPauseNorASlowDiskNorAPauseOfTheLeaderIsTakenForOne) {
  const auto pause = [this](Process& server, Duration span) {
    server.pause();
    work(span);
    server.resume();
    work(500ms);
  };
  pause(*lost, 40ms);
  pause(leader(), 150ms);
  lost->stall_log(300ms);
  work(500ms);
  EXPECT_EQ(leader().core().counters().rescues, 0);
}

}  // namespace
}  // namespace larch::sim
