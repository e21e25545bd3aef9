#include <gmock/gmock.h>

#include <filesystem>
#include <future>
#include <thread>

#include "client/client.h"
#include "net/network.h"
#include "tree/map_reader.h"

namespace larch {
namespace {

// Stands in for agent and cluster, on a real socket. A lock waits until it is cancelled.
class MapAgent : public wire::Endpoint {
 public:
  explicit MapAgent(const std::string& path) {
    network_.serve(*this);
    network_.listen_unix({path});
    thread_ = std::thread([this] { loop_.run(); });
  }
  ~MapAgent() override {
    loop_.stop();
    thread_.join();
  }

  std::atomic<int> closes = 0;
  std::atomic<int> pings = 0;
  std::atomic<int> unlocks = 0;
  std::atomic<bool> grants = false;  // In place of the wait.
  std::atomic<bool> pongs = true;
  std::promise<void> lock_waiting;

 private:
  void on_open(Instant /*now*/, wire::ConnectionId /*connection*/, wire::Role /*peer*/) override {}
  void on_close(Instant /*now*/, wire::ConnectionId /*connection*/, const std::string& /*reason*/) override {}
  Instant poll(Instant /*now*/) override { return kNever; }

  void on_message(Instant /*now*/, wire::ConnectionId from, wire::Message&& message) override {
    if (const auto* open = std::get_if<wire::Open>(&message)) {
      network_.send(from, wire::Opened{.nonce = open->nonce, .session = ++last_id_});
    } else if (const auto* ping = std::get_if<wire::Ping>(&message)) {
      ++pings;
      if (pongs) network_.send(from, wire::Pong{.tag = ping->tag});
    } else if (const auto* cancel = std::get_if<wire::Cancel>(&message)) {
      network_.send(from, wire::Reply{{}, cancel->session.id, cancel->number, false, {Status::cancelled}});
    } else if (const auto* reads = std::get_if<wire::Reads>(&message)) {
      MapReader reader(tree_);
      wire::Answers answers{.session = reads->session.id, .tag = reads->tag};
      for (const Read& read : reads->reads) answers.results.push_back(evaluate(reader, read));
      network_.send(from, answers);
    } else if (const auto* request = std::get_if<wire::Request>(&message)) {
      on_request(from, *request);
    }
  }

  void on_request(wire::ConnectionId from, const wire::Request& request) {
    if (std::holds_alternative<Lock>(request.command) && !grants) return lock_waiting.set_value();
    if (std::holds_alternative<Unlock>(request.command)) ++unlocks;
    Result result{.number = 1};
    if (const auto* update = std::get_if<Update>(&request.command)) {
      std::string& value = tree_[key_of(*update).bytes];
      result.value = value = updated_value(*update, value).value_or("");
    }
    if (std::holds_alternative<CloseSession>(request.command)) ++closes;
    network_.send(from, wire::Reply{{}, request.session.id, request.number, false, result});
  }

  net::Loop loop_;
  net::Network network_{loop_};
  MapReader::Map tree_;
  SessionId last_id_;
  std::thread thread_;
};

template <class Action>
Status failure_of(const Action& action) {
  try {
    action();
    return Status::ok;
  } catch (const Error& error) {
    return error.status();
  }
}

class BlockingClient : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(folder_); }

  const std::string folder_ = testing::TempDir() + "larch-client-" + std::to_string(::getpid());
  const ClientOptions options_{.agents = {folder_ + "/agent"}};
  MapAgent agent_{options_.agents[0]};
  const Key key_ = Key::of("A");
};

TEST_F(BlockingClient, ThreadsAndCallbacksShareOneConnection) {
  constexpr int kThreads = 4;
  constexpr int kRounds = 300;
  Client client(options_);
  std::atomic<int> callbacks = 0;
  std::vector<std::thread> threads(kThreads);
  for (std::thread& thread : threads) {
    thread = std::thread([&] {
      Session session = client.open();
      std::promise<void> last;
      for (int round = 0; round < kRounds; ++round) {
        if (round % 7 == 0) session.submit(Read(Get{key_}), [&](const Result& /*result*/) { ++callbacks; });
        const int sum = std::stoi(session.increment(key_));
        EXPECT_GE(std::stoi(session.get(key_).value_or("0")), sum);
      }
      session.submit(Read(Get{key_}), [&](const Result& /*result*/) { last.set_value(); });
      last.get_future().wait();
    });
  }
  for (std::thread& thread : threads) thread.join();
  EXPECT_EQ(client.open().get(key_), std::to_string(kThreads * kRounds));
  EXPECT_EQ(callbacks, kThreads * ((kRounds + 6) / 7));
}

TEST_F(BlockingClient, AWaitHoldsUpNobodyAndAnotherThreadCanCancelIt) {
  Client client(options_);
  Session waiting = client.open();
  auto outcome = std::async(std::launch::async, [&] { return failure_of([&] { waiting.lock({key_}); }); });
  agent_.lock_waiting.get_future().wait();
  EXPECT_EQ(client.open().increment(key_), "1");
  waiting.cancel_lock();
  EXPECT_EQ(outcome.get(), Status::cancelled);
}

TEST_F(BlockingClient, ThreadsOfOneSessionTakeTurnsAtALock) {
  agent_.grants = true;
  Session session = Client(options_).open();
  std::vector<std::jthread> threads;
  for (const Key& name : {key_, key_, key_.child(1), key_.child(1, 2)}) {
    threads.emplace_back([&, name] {
      for (int round = 0; round < 50; ++round) {
        const ScopedLock lock = session.scoped_lock({name});
        const ScopedLock nested = session.scoped_lock({name.child(1)}, 0ms, LockMode::shared);
        session.set(key_, std::to_string(std::stoi(session.get(key_).value_or("0")) + 1));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(session.get(key_), "200");
}

TEST_F(BlockingClient, ACallbackHasTheLocksOfTheThreadThatMadeItsCall) {
  agent_.grants = true;
  Session session = Client(options_).open();
  std::promise<bool> nested;
  session.submit(Command(Lock{{key_}}),
                 [&](const Result& /*grant*/) { nested.set_value(session.lock({key_}, 0ms).has_value()); });
  EXPECT_TRUE(nested.get_future().get());
  EXPECT_FALSE(std::async(std::launch::async, [&] { return session.lock({key_}, 1ms); }).get());
}

TEST_F(BlockingClient, UnlessAllThreadsAreOneHolder) {
  agent_.grants = true;
  Session session = Client(options_).open({.has_one_holder = true});
  session.lock({key_});
  EXPECT_TRUE(std::async(std::launch::async, [&] { return session.lock({key_}, 0ms); }).get());
}

TEST_F(BlockingClient, ALockThatIsRefusedAtOnceAbortsItsPipeline) {
  Session session = Client(options_).open();
  const std::vector<Result> results = session.pipeline({Command(Lock{}), Command(Set{key_, "1"})});
  EXPECT_EQ(results.at(0).status, Status::invalid);
  EXPECT_EQ(results.at(1).status, Status::aborted);
  EXPECT_EQ(session.increment(key_), "1");
}

TEST_F(BlockingClient, TheScopeOfAnEarlierTrysLockFreesNoLaterGrant) {
  agent_.grants = true;
  Session block = Client(options_).open().atomic_block();
  ScopedLock earlier = block.scoped_lock({key_});
  block.step(BlockStep::retry);
  ScopedLock later = block.scoped_lock({key_});
  earlier.unlock();
  ASSERT_TRUE(block.commit());
  EXPECT_EQ(agent_.unlocks, 1);
  later.unlock();
  EXPECT_EQ(agent_.unlocks, 2);
}

TEST_F(BlockingClient, AnExceptionWhoseReadsCannotBeCheckedDoesNotComeOut) {
  Session session = Client(options_).open();
  const auto work = [&](Session& block) {
    block.get(key_);
    session.abandon();
    throw std::out_of_range("perhaps of a state that never was");
  };
  EXPECT_EQ(failure_of([&] { session.transact(work); }), Status::expired);
}

TEST_F(BlockingClient, ALevelsFailureFailsTheCommitOnlyIfItIsUnread) {
  Session session = Client(options_).open();
  for (const bool is_read : {false, true}) {
    Session block = session.atomic_block();
    block.step(BlockStep::begin_level);
    block.execute(Set{Key::of("not a name"), ""});
    Ticket end = block.start_step(BlockStep::keep_level);
    if (is_read) end.take({});
    EXPECT_EQ(block.step(BlockStep::commit).ok(), is_read);
  }
}

TEST_F(BlockingClient, AWalkGivesNoNodeThatItsCommitDidNotVouchFor) {
  Session session = Client(options_).open();
  for (const int child : {1, 2}) session.set(key_.child(child), "");
  Session block = session.atomic_block();
  Walk walk = block.walk({.root = key_});
  ASSERT_NE(walk.next(), nullptr);
  ASSERT_TRUE(block.commit());
  EXPECT_EQ(failure_of([&] { walk.next(); }), Status::invalid);
}

TEST_F(BlockingClient, ABarrierDoesNotRepeatAFailureThatAPipelineReturned) {
  Session scope = Client(options_).open().deferring();
  EXPECT_EQ(scope.pipeline({Command(Lock{}), Command(Increment{key_})}).at(1).status, Status::aborted);
  EXPECT_EQ(failure_of([&] { scope.barrier(); }), Status::ok);
}

TEST_F(BlockingClient, ACallbackThatStaysHoldsUpNoRenewalAndNoCall) {
  std::promise<void> holding;
  std::promise<void> released;
  Session session = Client(options_).open();
  session.submit(Read(Get{key_}), [&](const Result& /*result*/) {
    holding.set_value();
    released.get_future().wait();
  });
  holding.get_future().wait();
  for (const int enough = agent_.pings + 2; agent_.pings < enough;) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(session.increment(key_), "1");
  released.set_value();
}

TEST_F(BlockingClient, DoubtIsReportedBeforeAResultThatWaitedBehindASlowCallback) {
  std::promise<bool> warned;
  bool doubted = false;
  agent_.pongs = false;
  Session session = Client(options_).open(
      {.on_state = [&](SessionState state) { doubted |= state == SessionState::in_doubt; }});
  session.submit(Command(Batch{}), [&](const Result& /*result*/) {
    while (session.state() == SessionState::live) std::this_thread::sleep_for(10ms);
    session.set(key_, "so that the loop has had a turn");
  });
  session.submit(Command(Batch{}), [&](const Result& /*result*/) { warned.set_value(doubted); });
  EXPECT_TRUE(warned.get_future().get());
}

TEST_F(BlockingClient, HasASecondThreadOnlyForCallbacks) {
  const auto threads = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  };
  Session session = Client(options_).open();
  const auto before = threads();
  Ticket ticket = session.start(Command(Increment{key_}));
  std::promise<void> told;
  ticket.notify_on_loop([&] { told.set_value(); });
  told.get_future().wait();
  EXPECT_LE(threads(), before);
  EXPECT_EQ(ticket.take(0s).value().value, "1");
}

TEST_F(BlockingClient, ACallbackThatIsToldOfAFailedLockMayGoOn) {
  Session session = Client(options_).open();
  std::promise<Status> next;
  session.submit(Command(Lock{}), [&](const Result& /*invalid*/) {
    session.submit(Command(Set{key_, "1"}), [&](const Result& result) { next.set_value(result.status); });
  });
  EXPECT_EQ(next.get_future().get(), Status::ok);
}

TEST_F(BlockingClient, AWalkReturnsWhatAPipelineWrote) {
  Session session = Client(options_).open();
  std::vector<Call> calls;
  for (int i = 1; i <= 500; ++i) calls.emplace_back(Command(Set{key_.child(i), std::to_string(i)}));
  EXPECT_THAT(session.pipeline(calls), testing::SizeIs(500));
  int count = 0;
  for (const NodeView& node : session.walk({.root = key_, .limit = 50})) {
    EXPECT_EQ(node.value, std::to_string(++count));
  }
  EXPECT_EQ(count, 500);
}

TEST_F(BlockingClient, SessionsAreClosedBeforeTheClientEnds) {
  Client(options_).open().set(key_, "1");
  EXPECT_EQ(agent_.closes, 1);
}

TEST_F(BlockingClient, ACallbackMayMakeCallsThatBlock) {
  agent_.grants = true;
  Session session = Client(options_).open();
  std::promise<std::string> seen;
  session.submit(Read(Get{key_}), [&](const Result& /*result*/) {
    session.scoped_lock({key_}).unlock();
    seen.set_value(session.increment(key_));
  });
  EXPECT_EQ(seen.get_future().get(), "1");
  EXPECT_EQ(agent_.unlocks, 1);
}

TEST_F(BlockingClient, ALevelIsUndoneWhateverItThrows) {
  struct Refusal {};
  Client(options_).open().transact([&](Session& block) {
    const auto refuse = [&](Session& level) {
      level.set(key_, "undone");
      throw Refusal();  // NOLINT(hicpp-exception-baseclass)
    };
    EXPECT_THROW(block.transact(refuse), Refusal);
    EXPECT_EQ(block.get(key_), std::nullopt);
  });
}

TEST_F(BlockingClient, RunsNoTestOfTheProgramsBeforeARenewal) {
  EXPECT_EQ(failure_of([&] { Client(options_).open({.is_alive = [] { return true; }}); }), Status::invalid);
}

TEST_F(BlockingClient, WhatASessionsOptionsCaptureMayUseTheClientAsItGoes) {
  Client client(options_);
  client.open({.on_state = [audit = client.open()](SessionState /*state*/) {}});
  while (agent_.closes < 2) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(client.open().increment(key_), "1");
}

TEST_F(BlockingClient, ASubmittedLockCallDoesNotKeepItsSession) {
  Client client(options_);
  std::promise<Status> outcome;
  {
    Session session = client.open();
    session.submit(Command(Lock{{key_}}), [&](const Result& result) { outcome.set_value(result.status); });
    agent_.lock_waiting.get_future().wait();
  }
  EXPECT_EQ(outcome.get_future().get(), Status::cancelled);
  while (agent_.closes < 1) std::this_thread::sleep_for(1ms);
}

TEST_F(BlockingClient, ATicketDoesNotKeepItsSessionButGetsItsResult) {
  Client client(options_);
  Ticket opened = client.open().start(Command(Increment{key_}));
  while (agent_.closes < 1) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(opened.take({}).value().value, "1");
  Ticket opening = client.start_session().start(Read(Get{key_}));
  EXPECT_EQ(opening.take({}).value().value, "1");
}

TEST_F(BlockingClient, TheLongestPatienceWaits) {
  Session session = Client(options_).open();
  Ticket ticket = session.start(Command(Lock{{key_}}));
  EXPECT_FALSE(ticket.take(Duration::min()));
  const std::jthread canceller([&] {
    agent_.lock_waiting.get_future().wait();
    session.cancel_lock();
  });
  EXPECT_TRUE(ticket.take(Duration::max()));
}

TEST_F(BlockingClient, ABlocksCallbacksRunInOrder) {
  Session session = Client(options_).open();
  Session block = session.atomic_block();
  Ticket obstacle = session.start(Command(Lock{{key_}}));
  std::vector<int> order;
  std::promise<void> all_ran;
  const auto note = [&](int call) {
    return [&, call](const Result& /*result*/) {
      order.push_back(call);
      if (order.size() == 3) all_ran.set_value();
    };
  };
  block.submit(Read(Get{key_}), note(1));
  block.submit(Command(Set{key_, "1"}), note(2));
  block.submit(Read(Get{key_}), note(3));
  session.cancel_lock();
  all_ran.get_future().wait();
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
}

TEST_F(BlockingClient, ASocketWithACommaInItsNameIsRefusedInAList) {
  const std::string path = folder_ + "/a,b";
  std::filesystem::create_symlink(options_.agents[0], path);
  EXPECT_EQ(failure_of([&] { Client({.agents = sockets_in(path)}).open(); }), Status::invalid);
  EXPECT_EQ(Client({.agents = {path}}).open().increment(key_), "1");
}

TEST_F(BlockingClient, AMissingAgentIsNamedInTheError) {
  Client client({.agents = {folder_ + "/nobody"}});
  EXPECT_THAT([&] { client.open({.give_up_after = 500ms}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("/nobody")));
}

}  // namespace
}  // namespace larch
