#include "wire/flow/multiplexer.h"

#include <gmock/gmock.h>

#include <random>

#include "base/codec.h"

namespace larch::wire {
namespace {

using testing::ElementsAre;

Request write_by(uint64_t session, uint64_t number, size_t bytes) {
  return {.session = {{session}}, .number = {number}, .command = Set{Key::of("A"), std::string(bytes, 'x')}};
}

Answers answers_with(size_t bytes, bool has_fill) {
  Answers answers{.session = {1}};
  answers.results.emplace_back().value = std::string(bytes, 'x');
  if (has_fill) answers.fill.emplace();
  return answers;
}

// Two ends, and between them a link whose queue has no end. Time moves in steps of 100 µs.
class MultiplexerTest : public testing::Test {
 protected:
  struct Arrival {
    Instant at;
    Message message;
  };

  void send(const Message& message) { sender.send(message, out_); }

  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 100us) {
      sender.pump(now, out_);
      for (size_t at = 0; at < out_.size(); at += 1000) {
        std::string packet = out_.substr(at, 1000);
        busy_until_ = std::max(busy_until_, now) + Duration(8s) * packet.size() / bits_per_second;
        forth_.emplace_back(busy_until_ + round_trip / 2, std::move(packet));
      }
      out_.clear();
      for (; !forth_.empty() && forth_.front().first <= now; forth_.pop_front()) in_ += forth_.front().second;
      std::string_view rest = in_;
      std::string acknowledgements;
      while (auto message = receiver.take(now, rest, acknowledgements)) arrivals.push_back({now, *message});
      in_.erase(0, in_.size() - rest.size());
      if (!acknowledgements.empty()) back_.emplace_back(now + round_trip / 2, acknowledgements);
      for (; !back_.empty() && back_.front().first <= now; back_.pop_front()) {
        rest = back_.front().second;
        EXPECT_FALSE(sender.take(now, rest, out_));
      }
    }
  }

  // Sends a small message every 10 ms until all that is large has come. Returns the longest that one took.
  Duration longest_beside_large() {
    Duration longest{};
    while (sender.waiting_bytes() > 0 || !forth_.empty()) {
      if (sender.waiting_bytes() > 0)
        send(Heartbeat{{static_cast<uint64_t>(now.time_since_epoch().count())}});
      run(10ms);
    }
    for (const auto& [at, message] : std::exchange(arrivals, {})) {
      if (const auto* beat = std::get_if<Heartbeat>(&message))
        longest = std::max(longest, at - Instant(Duration(beat->tag.value)));
    }
    return longest;
  }

  // The link is long and fast, and full of messages small and large. Returns how long a ping takes.
  Duration renewal_after_a_fall_to(uint64_t thinnest) {
    bits_per_second = 2'000'000'000;
    round_trip = 100ms;
    for (uint64_t number = 1; number <= 80; ++number) send(write_by(0, number, 1 << 20));
    for (uint64_t number = 1; number <= 8000; ++number) send(write_by(1, number, 8000));
    const size_t total = sender.waiting_bytes();
    for (const Instant end = now + 2s; now < end && sender.waiting_bytes() > total * 2 / 3;) run(10ms);
    bits_per_second = thinnest;
    run(100ms);
    const Instant sent = now;
    send(Ping{});
    const auto is_ping = [](const Arrival& each) { return std::holds_alternative<Ping>(each.message); };
    for (; std::ranges::none_of(arrivals, is_ping) && now < sent + 10s; run(10ms)) arrivals.clear();
    return now - sent;
  }

  std::vector<size_t> kinds_in_order_of_arrival(const std::vector<Message>& messages) {
    for (const Message& message : messages) send(message);
    run(2s);
    std::vector<size_t> kinds;
    for (const Arrival& arrival : std::exchange(arrivals, {})) kinds.push_back(arrival.message.index());
    return kinds;
  }
  template <class Kind>
  static size_t kind() {
    return Message(Kind{}).index();
  }

  Multiplexer sender;
  Multiplexer receiver;
  uint64_t bits_per_second = 5'000'000;
  Duration round_trip = 2ms;
  Instant now{1h};
  std::vector<Arrival> arrivals;

 private:
  std::string out_;
  std::string in_;
  Instant busy_until_;
  std::deque<std::pair<Instant, std::string>> forth_;
  std::deque<std::pair<Instant, std::string>> back_;
};

TEST_F(MultiplexerTest, EachSessionsMessagesArriveWholeAndInOrder) {
  bits_per_second = 1'000'000'000;
  std::mt19937_64 random(1);
  std::map<uint64_t, std::vector<std::string>> sent;
  std::map<uint64_t, std::vector<std::string>> received;
  for (uint64_t number = 1; number <= 500; ++number) {
    const Request request = write_by(random() % 5, number, random() % (1 << random() % 18));
    sent[request.session.id.value].push_back(encode(request));
    send(request);
    run(100us * (random() % 3));
  }
  run(1s);
  for (const Arrival& arrival : arrivals)
    received[std::get<Request>(arrival.message).session.id.value].push_back(encode(arrival.message));
  EXPECT_TRUE(received == sent);
  EXPECT_EQ(sender.waiting_bytes(), 0);
}

TEST_F(MultiplexerTest, NothingThatTouchesRangesPassesAFill) {
  EXPECT_THAT(
      kinds_in_order_of_arrival({answers_with(100'000, true), Recall{}, Reply{}, HeartbeatReply{}, Pong{}}),
      ElementsAre(kind<Pong>(), kind<Answers>(), kind<Recall>(), kind<Reply>(), kind<HeartbeatReply>()));
  EXPECT_THAT(kinds_in_order_of_arrival({answers_with(100'000, false), Recall{}, Reply{}}),
              ElementsAre(kind<Recall>(), kind<Reply>(), kind<Answers>()));
}

TEST_F(MultiplexerTest, RenewalsPassACrowdOfSmallMessagesEvenAfterALongTrickle) {
  bits_per_second = 1'000'000;
  for (uint64_t number = 1; number <= 300; ++number, run(100ms)) send(write_by(1, number, 4000));
  for (uint64_t session = 1; session <= 250; ++session) {
    send(write_by(session, 301, 8000));
    send(answers_with(7000, true));
    send(Relayed{{1}, encode(write_by(session, 301, 8000))});
  }
  arrivals.clear();
  send(Ping{.sessions = std::vector<Credentials>(5000)});
  send(Pong{});
  send(Relayed{{1}, encode(Ping{})});
  run(1s);
  const auto is_renewal = [](const Arrival& each) {
    return lane_of(each.message)->kind == Lane::Kind::renewals;
  };
  EXPECT_EQ(std::ranges::count_if(arrivals, is_renewal), 3);
}

TEST_F(MultiplexerTest, SmallMessagesFillALinkThatIsLongAndFast) {
  bits_per_second = 100'000'000;
  round_trip = 100ms;
  for (uint64_t number = 1; number <= 10'000; ++number) send(write_by(number % 100, number, 1000));
  run(1600ms);
  EXPECT_EQ(arrivals.size(), 10'000);
}

TEST_F(MultiplexerTest, RenewalsTakeAboutHalfALeaseOnAnAgentsFastLinkThatFallsToItsThinnest) {
  send(Directory{});
  EXPECT_LT(renewal_after_a_fall_to(1'000'000), 5700ms);
}

TEST_F(MultiplexerTest, SoTheyDoOnALinkThatRelaysAgents) {
  send(Relayed{});
  EXPECT_LT(renewal_after_a_fall_to(10'000'000), 5700ms);
}

TEST_F(MultiplexerTest, WhatWaitsAtTheEndOfAnAttachmentIsDroppedButForRenewals) {
  send(write_by(1, 1, 100'000));
  send(write_by(1, 2, 10));
  run(10ms);
  EXPECT_THAT(kinds_in_order_of_arrival({Ping{.sessions = std::vector<Credentials>(5000)}, Directory{},
                                         Detached{}, Attach{}, Heartbeat{}, write_by(1, 1, 100'000)}),
              ElementsAre(kind<Ping>(), kind<Directory>(), kind<Detached>(), kind<Attach>(),
                          kind<Heartbeat>(), kind<Request>()));
  EXPECT_EQ(sender.waiting_bytes(), 0);
}

TEST_F(MultiplexerTest, OnAnyLinkALargeMessageTakesUnderTwiceItsTimeAndDelaysOthersLittle) {
  for (const uint64_t megabits : {2, 5, 40}) {
    for (const Duration trip : {1ms, 20ms, 50ms}) {
      bits_per_second = megabits * 1'000'000;
      round_trip = trip;
      std::destroy_at(&sender);
      std::construct_at(&sender);
      const Instant began = now;
      send(write_by(1, 1, 2 << 20));
      const Duration longest = longest_beside_large();
      EXPECT_LT(now - began, 2 * Duration(8s) * (2 << 20) / bits_per_second)
          << megabits << " " << trip.count();
      EXPECT_LT(longest, trip / 2 + (megabits < 5 ? 150ms : 75ms)) << megabits << " " << trip.count();
      run(100ms);
    }
  }
}

TEST_F(MultiplexerTest, TheWindowFollowsALinkThatThinsAndThenGrowsLonger) {
  bits_per_second = 1'000'000'000;
  send(write_by(1, 1, 8 << 20));
  longest_beside_large();
  run(2s);
  bits_per_second = 5'000'000;
  send(write_by(1, 2, 1 << 20));
  longest_beside_large();
  send(write_by(1, 3, 1 << 20));
  EXPECT_LT(longest_beside_large(), 75ms);

  round_trip = 200ms;
  const Instant began = now;
  send(write_by(1, 4, 4 << 20));
  longest_beside_large();
  EXPECT_LT(now - began, 2 * Duration(8s) * (4 << 20) / bits_per_second);
}

TEST_F(MultiplexerTest, AReceiverThatWasVeryQuickAndThenIsBusyHasLittleQueuedForIt) {
  round_trip = 200us;
  bits_per_second = 8'000'000'000;
  for (uint64_t session = 1; session <= 64; ++session) send(write_by(session, 1, 1 << 20));
  run(30ms);
  bits_per_second = 1'000'000'000;
  EXPECT_LT(longest_beside_large(), 20ms);
}

TEST_F(MultiplexerTest, AMessageThatFitsTheWindowCostsNoAcknowledgement) {
  send(write_by(1, 1, 12'000));
  run(1s);
  EXPECT_EQ(arrivals.size(), 1);
  EXPECT_EQ(sender.last_progress(), Instant{});
}

TEST_F(MultiplexerTest, ARangeWaitsForNoAcknowledgementButTheNextDoes) {
  round_trip = 100ms;
  bits_per_second = 1'000'000'000;
  send(answers_with(200'000, true));
  send(answers_with(200'000, true));
  run(60ms);
  EXPECT_EQ(arrivals.size(), 1);
  run(100ms);
  EXPECT_EQ(arrivals.size(), 2);
}

TEST_F(MultiplexerTest, ATrickleDoesNotWidenTheWindow) {
  for (uint64_t number = 1; number <= 200; ++number, run(50ms)) send(write_by(1, number, 10'000));
  send(write_by(1, 201, 1 << 20));
  EXPECT_LT(longest_beside_large(), 100ms);
}

TEST_F(MultiplexerTest, BothEndsSeeALargeMessageMakeProgress) {
  send(write_by(1, 1, 1 << 20));
  run(1s);
  EXPECT_TRUE(arrivals.empty());
  EXPECT_GT(sender.last_progress(), now - 50ms);
  EXPECT_GT(receiver.last_progress(), now - 50ms);
}

TEST_F(MultiplexerTest, PiecesThatMakeNoSenseAreMalformed) {
  using namespace std::string_view_literals;
  for (std::string_view bytes : {"\0\0\0\x81\0\0\0\0"sv,   // An acknowledgement of nothing.
                                 "\0\0\0\x83\0\0\0\0"sv,   // Of no mark.
                                 "\1\0\1\x80\1\0\0\0x"sv,  // The last, of too short a frame.
                                 "\4\0\0\x80\2\0\0\0\xff\xff\xff\x7f"sv}) {  // Of too long a one.
    std::string out;
    EXPECT_THROW(receiver.take(now, bytes, out), codec::Malformed);
  }
}

}  // namespace
}  // namespace larch::wire
