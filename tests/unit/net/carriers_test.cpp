#include <list>
#include <thread>

#include "base/threads/handoff.h"
#include "unit/net/fixture.h"

namespace larch::net {
namespace {

using testing::HasSubstr;
using wire::Role;

constexpr double kAlwaysAway = 0;
constexpr double kAlwaysAtHome = 1e9;

// The parameter is the load at which the server's carriers leave.
class Carriers : public NetworkFixture, public testing::WithParamInterface<double> {
 protected:
  NetworkOptions as_server() const {
    NetworkOptions options = as(Role::server, "server-1");
    options.cores = 8;
    options.load_to_share = GetParam();
    return options;
  }
  static void take_turn(Loop& loop) {
    loop.stop();
    loop.run();
  }
  static void run_briefly(Loop& loop) {
    loop.after(1ms, [&] { loop.stop(); });
    loop.run();
  }
  // For a Recorder on a loop of its own.
  bool run_both_until(Loop& other, const std::function<bool()>& condition) {
    return run_until([&] {
      run_briefly(other);
      return condition();
    });
  }
};

INSTANTIATE_TEST_SUITE_P(, Carriers,
                         testing::Values(kAlwaysAway, NetworkOptions{}.load_to_share, kAlwaysAtHome));

TEST_P(Carriers, KeepEachConnectionsOrderThroughFullSocketsAndACloseInMidSend) {
  Recorder server(loop_, as_server());
  const std::string address = listen(server);
  const NetworkOptions as_agent = as(Role::agent, "agent");
  std::list<Recorder> agents;
  while (agents.size() < 40) connect(agents.emplace_back(loop_, as_agent), address);
  ASSERT_TRUE(run_until([&] { return server.opened.size() == agents.size(); }));

  std::vector<std::string> sent;
  const auto tell_all_and_take_a_turn = [&](size_t size) {
    sent.emplace_back(size, static_cast<char>(sent.size()));
    for (const auto& [connection, role] : server.opened) server.say(connection, sent.back());
    take_turn(loop_);
  };
  const auto all_have_it = [&] {
    return std::ranges::all_of(agents,
                               [&](const Recorder& agent) { return agent.texts.size() == sent.size(); });
  };
  for (size_t size = 0; size < (2 << 20); size += size / 2 + 1) tell_all_and_take_a_turn(size);
  ASSERT_TRUE(run_until(all_have_it));
  tell_all_and_take_a_turn(10);
  sent.emplace_back("last");
  for (const auto& [connection, role] : server.opened) {
    server.say(connection, sent.back());
    server.network.close(connection);
  }
  ASSERT_TRUE(run_until([&] {
    return std::ranges::none_of(agents, [](const Recorder& agent) { return agent.closed.empty(); });
  }));
  for (const Recorder& agent : agents) EXPECT_TRUE(agent.texts == sent);
  EXPECT_TRUE(server.closed.empty());
}

TEST_P(Carriers, KeepTheOrderBothWaysAsTheLoadComesAndGoes) {
  Recorder server(loop_, as_server());
  Recorder agent(loop_, as(Role::agent, "agent"));
  const auto connection = connect(agent, listen(server));
  ASSERT_TRUE(run_until([&] { return !server.opened.empty(); }));
  std::vector<std::string> sent;
  for (const bool is_busy : {true, false, true, false}) {
    const auto talk = [&] {
      sent.push_back(std::to_string(sent.size()));
      agent.say(connection, sent.back());
      server.say(server.latest, sent.back());
      if (is_busy) loop_.note_work(1s);
      return false;
    };
    run_until(
        [&, next = Instant{}]() mutable {
          if (BootClock::now() < next) return false;
          next = BootClock::now() + 1ms;
          return talk();
        },
        is_busy ? 30ms : 450ms);
  }
  ASSERT_TRUE(run_until([&] { return std::min(server.texts.size(), agent.texts.size()) >= sent.size(); }));
  EXPECT_EQ(server.texts, sent);
  EXPECT_EQ(agent.texts, sent);
}

TEST_P(Carriers, DeliverLastWordsBeforeTheClose) {
  Recorder server(loop_, as_server());
  Recorder agent(loop_, as(Role::agent, "agent"));
  const auto connection = connect(agent, listen(server));
  for (int i = 0; i < 1500; ++i) agent.say(connection, "");
  agent.network.send(connection, wire::Goodbye{"done"});
  agent.network.close(connection);
  ASSERT_TRUE(run_until([&] { return !server.closed.empty(); }));
  EXPECT_EQ(server.texts.size(), 1500);
  EXPECT_THAT(server.closed[server.latest], HasSubstr("done"));
}

TEST_P(Carriers, ShowNoSignOfLifeAndPushBackWhileTheirLoopHangs) {
  Loop servers_loop;
  Recorder server(servers_loop, as_server());
  Recorder agent(loop_, as(Role::agent, "agent"));
  const auto connection = agent.network.dial(listen(server));
  ASSERT_TRUE(run_both_until(servers_loop, [&] { return !server.opened.empty() && !agent.opened.empty(); }));

  // Far less than a carrier may hold, so only the loop's silence can stop it.
  size_t sent = 0;
  do {
    ASSERT_LT(++sent, 20);
    agent.say(connection, std::string(10 << 10, 'x'));
    run_until([] { return false; }, 150ms);
  } while (agent.network.last_progress(connection) > BootClock::now() - 250ms);

  for (int i = 0; i < 4000; ++i, ++sent) agent.say(connection, std::string(256, 'x'));
  EXPECT_FALSE(run_until([&] { return agent.network.backlog(connection) < (512 << 10); }, 100ms));
  EXPECT_TRUE(run_both_until(servers_loop, [&] { return server.texts.size() == sent; }));
}

TEST_P(Carriers, CloseALinkWhosePeerDoesNotRead) {
  NetworkOptions options = as_server();
  options.max_backlog = 1 << 20;
  Recorder server(loop_, options);
  Loop agents_loop;
  Recorder agent(agents_loop, as(Role::agent, "agent"));
  agent.network.dial(listen(server));
  ASSERT_TRUE(run_both_until(agents_loop, [&] { return !server.opened.empty(); }));
  bool was_congested = false;
  ASSERT_TRUE(run_until([&] {
    server.say(server.latest, std::string(64 << 10, 'x'));
    was_congested |= server.network.is_congested(server.latest);
    return !server.closed.empty();
  }));
  EXPECT_TRUE(was_congested);
  EXPECT_THAT(server.closed[server.latest], HasSubstr("not reading"));
}

TEST(Handoff, KeepsTheOrderBetweenThreadsAndFreesWhatIsLeft) {
  constexpr size_t kItems = 200'000;
  const auto token = std::make_shared<int>();
  {
    Handoff<std::pair<size_t, std::shared_ptr<int>>> queue;
    const std::jthread giver([&] {
      for (size_t i = 0; i < kItems + 100; ++i) {
        queue.add(i, token);
        if (i % 5000 < 2000 && i <= kItems) queue.publish();
      }
    });
    for (size_t next = 0; next < kItems; std::this_thread::yield())
      queue.take(next % 700 + 1, [&](const auto& item) { ASSERT_EQ(item.first, next++); });
  }
  EXPECT_EQ(token.use_count(), 1);
}

}  // namespace
}  // namespace larch::net
