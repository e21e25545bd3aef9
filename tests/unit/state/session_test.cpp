#include "driver.h"

namespace larch::state {
namespace {

using wire::Opened;
using wire::Pong;
using wire::Reply;

Key counter() { return Key::of("DOSE", 1); }

TEST(Sessions, ARepeatedOpenGetsTheSameSessionAndRenewsIt) {
  Driver driver;
  const wire::Open open{{}, 7, 8, {}};
  const SessionId id = driver.ask<Opened>(open).session;
  EXPECT_EQ(driver.outcome().opened.size(), 1U);
  driver.pass(9s);
  driver.restart();
  EXPECT_EQ(driver.ask<Opened>(open).session, id);
  EXPECT_TRUE(driver.outcome().opened.empty());
  EXPECT_EQ(driver.machine().sessions().at(0).lease_left, kSessionLease);
  EXPECT_NE(driver.ask<Opened>(wire::Open{{}, 7, 9, {}}).session, id);
  driver.pass(kSessionLease);
  EXPECT_EQ(driver.ask<Opened>(open).status, Status::expired);
}

TEST(Sessions, AnOpenOverALimitIsRefused) {
  Options options;
  options.max_sessions = 1;
  Driver driver(options);
  EXPECT_EQ(driver.ask<Opened>(wire::Open{{}, 5, 5, {std::string(256, 'm')}}).status, Status::limit);
  EXPECT_EQ(driver.ask<Opened>(wire::Open{{}, 6, 6, {std::string(255, 'm')}}).status, Status::ok);
  EXPECT_EQ(driver.ask<Opened>(wire::Open{{}, 7, 7, {}}).status, Status::limit);
}

TEST(Sessions, TheWrongSecretCanNeitherWriteNorRenewNorCancel) {
  Driver driver;
  Client holder = driver.open();
  Client waiter = driver.open();
  driver.call(holder, exclusive(counter()));
  driver.send(waiter, exclusive(counter()));
  Client stranger = waiter;
  ++stranger.credentials.secret;
  EXPECT_EQ(driver.status(stranger, Set{counter(), "1"}), Status::unknown_session);
  EXPECT_EQ(driver.ask<Pong>(wire::Ping{{}, {1}, {stranger.credentials}}).ended.size(), 1U);
  EXPECT_EQ(driver.apply({{kAttachment, wire::Cancel{stranger.credentials, {1}}}}).counts.waits, 1U);
  EXPECT_EQ(driver.get(counter()), std::nullopt);
}

TEST(Sessions, ARepeatGetsTheStoredReplyAndAppliesNothing) {
  Driver driver;
  const Client client = driver.open();
  const wire::Request request = client.request(Increment{counter()});
  EXPECT_FALSE(driver.ask<Reply>(request).repeat);
  driver.restart();
  const auto again = driver.ask<Reply>(request);
  EXPECT_TRUE(again.repeat);
  EXPECT_EQ(again.result.value, "1");
  EXPECT_EQ(driver.get(counter()), "1");
}

TEST(Sessions, ACopyThatArrivesAfterItsConfirmationAppliesNothing) {
  Driver driver;
  Client client = driver.open();
  const wire::Request first = client.request(Increment{counter()});
  driver.call(client, Increment{counter()});
  driver.call(client, Increment{counter()});
  EXPECT_EQ(driver.ask<Reply>(first).result.status, Status::invalid);
  EXPECT_EQ(driver.get(counter()), "2");
}

TEST(Sessions, AGapIsRefusedAndKeepsItsNumber) {
  Driver driver;
  const Client client = driver.open();
  const wire::Request second = client.request(Set{counter(), "second"}, 2);
  EXPECT_EQ(driver.ask<Reply>(second).result.status, Status::retry);
  EXPECT_TRUE(driver.ask<Reply>(client.request(Set{counter(), "first"})).result.ok());
  EXPECT_TRUE(driver.ask<Reply>(second).result.ok());
  EXPECT_EQ(driver.get(counter()), "second");
}

TEST(Sessions, AWholeWindowOfRepliesIsKeptAndNoMore) {
  Driver driver;
  const Client client = driver.open();
  const auto send = [&](uint64_t number) {
    return driver.ask<Reply>(client.request(Increment{counter()}, number)).result;
  };
  for (uint64_t number = 1; number <= wire::kRequestWindow + 1; ++number) send(number);
  driver.restart();
  EXPECT_EQ(send(1).status, Status::invalid);
  for (uint64_t number = 2; number <= wire::kRequestWindow + 1; ++number) {
    EXPECT_EQ(send(number).value, std::to_string(number));
  }
}

TEST(Sessions, ABadRequestUsesItsNumberAndChangesNothing) {
  Driver driver;
  Client client = driver.open();
  EXPECT_EQ(driver.status(client, Set{counter(), std::string(kMaxValueBytes + 1, 'v')}), Status::limit);
  EXPECT_EQ(driver.status(client, Kill{}), Status::invalid);
  EXPECT_EQ(driver.status(client, Lock{}), Status::invalid);
  const Atomic overflowing{{}, {Set{counter(), "1"}, Increment{counter(), "1E30"}}};
  EXPECT_EQ(driver.status(client, overflowing), Status::limit);
  EXPECT_EQ(driver.call(client, Increment{counter(), "5"}).value, "5");
}

TEST(Sessions, ShortRequestsThatWriteMuchCannotExhaustMemory) {
  Driver driver;
  Client client = driver.open();
  Atomic group;
  std::vector<Input> inputs;
  for (uint64_t n = 1; n <= wire::kRequestWindow; ++n) {
    const SetExtract padded{counter().child(static_cast<int64_t>(n)), "x", kMaxValueBytes, kMaxValueBytes};
    group.updates.emplace_back(padded);
    inputs.push_back({kAttachment, client.request(padded, n + 1)});
  }
  EXPECT_EQ(driver.status(client, group), Status::limit);
  EXPECT_EQ(driver.get(counter().child(1)), std::nullopt);
  EXPECT_EQ(std::get<Reply>(driver.apply(inputs).outgoing.back().message).result.status, Status::retry);
  EXPECT_EQ(std::get<Reply>(driver.apply(inputs).outgoing.back().message).result.status, Status::ok);
}

TEST(Leases, OneEndsExactlyTenSecondsAfterItsRenewal) {
  Driver driver;
  Client client = driver.open();
  driver.pass(30s, {client});
  driver.pass(kSessionLease - 1us);
  driver.restart();
  EXPECT_EQ(driver.apply({}).next_timeout, 1us);
  EXPECT_EQ(driver.outcome().next_lapse, 1us);
  EXPECT_EQ(driver.status(client, Set{counter(), "in time"}), Status::ok);
  EXPECT_EQ(driver.apply({}, 1us).ended, std::vector{client.id()});
  EXPECT_EQ(driver.outcome().counts.expiries, 1U);
  EXPECT_EQ(driver.ask<Pong>(wire::Ping{{}, {1}, {client.credentials}}).ended, std::vector{client.id()});
  EXPECT_EQ(driver.status(client, Set{counter(), "late"}), Status::expired);
  EXPECT_EQ(driver.get(counter()), "in time");
}

TEST(Leases, ANewTermLeavesFiveSecondsToEachThatCanBeRenewed) {
  Driver driver;
  driver.apply({{kAttachment, RaiseFormat{kFormat8}}});
  const Client silent = driver.open();
  driver.pass(1s);
  const Client ended = driver.open();
  driver.apply({{kAttachment, EndSession{ended.id()}}});
  driver.pass(7s);
  const Client fresh = driver.open();
  driver.pass(2s - 1us);
  driver.apply_entry({.elapsed = 1us, .starts_term = true});
  driver.restart();
  for (const auto& [client, left] : {std::pair(ended, 1000000us), {silent, 4s - 1us}, {fresh, 3s + 1us}}) {
    driver.pass(left - 1us);
    EXPECT_EQ(driver.apply({}, 1us).ended, std::vector{client.id()});
  }
}

TEST(Leases, BeforeFormat8ANewTermLengthensNone) {
  Driver driver({.newest_format = kFormat7});
  driver.apply({{kAttachment, RaiseFormat{kFormat7}}});
  const Client client = driver.open();
  driver.pass(kSessionLease - 1us);
  EXPECT_EQ(driver.apply_entry({.elapsed = 1us, .starts_term = true}).ended, std::vector{client.id()});
}

TEST(Leases, NoEntryMovesTimeBackOrByMoreThanATick) {
  Driver driver;
  driver.open();
  EXPECT_EQ(driver.apply({}, 1h).next_timeout, kSessionLease - kMaxTick);
  EXPECT_EQ(driver.apply({}, -1h).next_timeout, kSessionLease - kMaxTick);
}

TEST(Leases, AnOperatorEndsASessionOnlyByRefusingItsRenewals) {
  Driver driver;
  Client client = driver.open();
  driver.call(client, exclusive(counter()));
  driver.apply({{kAttachment, EndSession{client.id()}}});
  driver.restart();
  EXPECT_EQ(driver.ask<Pong>(wire::Ping{{}, {1}, {client.credentials}}).ending, std::vector{client.id()});
  driver.pass(kSessionLease - 1ms, {client});
  EXPECT_EQ(driver.outcome().counts.locks, 1U);
  driver.pass(1ms, {client});
  EXPECT_EQ(driver.outcome().counts.locks, 0U);
}

TEST(Leases, OneThatIsGivenUpEndsAtOnceAndLeavesAWarning) {
  Driver driver;
  Client other = driver.open();
  Client client = driver.open();
  driver.call(client, exclusive(counter()));
  ASSERT_EQ(driver.status(client, GiveUpLease{}), Status::ok);
  driver.restart();
  driver.pass(1ms, {client});
  EXPECT_TRUE(driver.call(other, exclusive(counter())).flag);
  EXPECT_EQ(driver.status(client, UnlockAll{}), Status::expired);
}

TEST(Sessions, AnExpiredOneTellsWhatAppliedForAnHour) {
  Driver driver;
  const Client client = driver.open();
  const wire::Request applied = client.request(Increment{counter()});
  driver.ask<Reply>(applied);
  driver.pass(kSessionLease + 1h - 1ms);
  driver.restart();
  EXPECT_EQ(driver.ask<Reply>(applied).result.value, "1");
  EXPECT_EQ(driver.ask<Reply>(client.request(Increment{counter()}, 2)).result.status, Status::expired);
  driver.pass(1ms);
  EXPECT_EQ(driver.ask<Reply>(applied).result.status, Status::unknown_session);
  EXPECT_GT(driver.open().id(), client.id());
}

TEST(Sessions, OnlySoManyEndedOnesAreRemembered) {
  Options options;
  options.max_ended_sessions = 2;
  Driver driver(options);
  std::vector<wire::Request> closes;
  for (int count = 0; count < 3; ++count) {
    closes.push_back(driver.open().request(CloseSession{}));
    driver.ask<Reply>(closes.back());
  }
  EXPECT_EQ(driver.ask<Reply>(closes[0]).result.status, Status::unknown_session);
  EXPECT_EQ(driver.ask<Reply>(closes[1]).result.status, Status::ok);
}

}  // namespace
}  // namespace larch::state
