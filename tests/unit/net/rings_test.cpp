#include "net/rings.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <fstream>
#include <random>
#include <thread>

#include "unit/net/fixture.h"

namespace larch::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr size_t kRingBytes = Rings::kRingBytes;

class RingsTest : public testing::Test {
 protected:
  std::string read() {
    std::string bytes;
    reader_.read(bytes);
    return bytes;
  }

  std::pair<Rings, Descriptor> made_ = Rings::make().value();
  Rings& writer_ = made_.first;
  const Descriptor& file_ = made_.second;
  Rings reader_ = Rings::join(file_).value();
};

TEST_F(RingsTest, BytesKeepTheirOrderRoundTheRingAndNoneIsOverwritten) {
  std::minstd_rand random(1);
  std::string sent(20 * kRingBytes, 0);
  for (char& byte : sent) byte = static_cast<char>(random());
  std::string received;
  for (std::string_view rest = sent; received.size() < sent.size();) {
    rest.remove_prefix(writer_.write(rest.substr(0, random() % kRingBytes)));
    if (random() % 3 == 0) reader_.read(received);
  }
  EXPECT_TRUE(received == sent);
}

TEST_F(RingsTest, ABellIsOwedOnceAndOnlyForWhatWasWanted) {
  writer_.write("a");
  EXPECT_FALSE(writer_.take_owed_bell());
  reader_.want_bell(true, false);
  writer_.write("b");
  EXPECT_TRUE(writer_.take_owed_bell());
  writer_.write("c");
  EXPECT_FALSE(writer_.take_owed_bell());
  EXPECT_EQ(read(), "abc");
  EXPECT_FALSE(reader_.take_owed_bell());

  EXPECT_EQ(writer_.write(std::string(kRingBytes + 1, 'x')), kRingBytes);
  EXPECT_FALSE(writer_.has_room());
  writer_.want_bell(false, true);
  read();
  EXPECT_TRUE(reader_.take_owed_bell());
  EXPECT_TRUE(writer_.has_room());
}

TEST_F(RingsTest, ImpossiblePositionsAreRefused) {
  const std::string noise(4096, '\x7f');
  ASSERT_EQ(pwrite(file_.get(), noise.data(), noise.size(), 0), std::ssize(noise));
  EXPECT_THROW(read(), std::runtime_error);
  EXPECT_THROW(reader_.write("x"), std::runtime_error);
}

TEST_F(RingsTest, OnlyMemoryOfTheRightSizeAndLayoutThatCannotShrinkIsJoined) {
  EXPECT_NE(ftruncate(file_.get(), 0), 0);
  struct stat status {};
  ASSERT_EQ(fstat(file_.get(), &status), 0);
  const auto joins = [](off_t size, int seals, uint64_t layout = 1) {
    const Descriptor file(memfd_create("test", MFD_ALLOW_SEALING));
    EXPECT_EQ(pwrite(file.get(), &layout, sizeof layout, 512), sizeof layout);
    EXPECT_TRUE(ftruncate(file.get(), size) == 0 && fcntl(file.get(), F_ADD_SEALS, seals) == 0);
    return Rings::join(file).has_value();
  };
  EXPECT_TRUE(joins(status.st_size, F_SEAL_SHRINK));
  EXPECT_FALSE(joins(status.st_size, F_SEAL_SHRINK, 2));
  EXPECT_FALSE(joins(status.st_size, F_SEAL_GROW));
  EXPECT_FALSE(joins(status.st_size, F_SEAL_SHRINK | F_SEAL_WRITE));
  EXPECT_FALSE(joins(status.st_size / 2, F_SEAL_SHRINK));
  EXPECT_FALSE(Rings::join(Descriptor(open("/dev/zero", O_RDWR))));
}

int mapped_rings() {
  std::ifstream maps("/proc/self/maps");
  int count = 0;
  for (std::string line; std::getline(maps, line);) count += line.find("larch-rings") != line.npos ? 1 : 0;
  return count;
}

TEST_F(RingsTest, AForkedChildHasNoWayIntoTheMemory) {
  ASSERT_EQ(mapped_rings(), 2);
  const pid_t child = fork();
  if (child == 0) _exit(mapped_rings());
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

class RingConnectionTest : public NetworkFixture {
 protected:
  RingConnectionTest() { server_.network.listen_unix({.path = socket_path()}); }

  // After a round trip, both directions have moved.
  wire::ConnectionId connect_and_move(Recorder& client) {
    const auto connection = connect(client, socket_path());
    client.say(connection, "hello");
    run_until([&] { return !server_.texts.empty(); });
    server_.say(server_.latest, "hello");
    run_until([&] { return !client.texts.empty(); });
    server_.texts.clear();
    client.texts.clear();
    return connection;
  }

  Recorder server_{loop_, {.max_local_backlog = 8 << 20}};
  Recorder client_{loop_, {.offer_rings = true}};
};

TEST_F(RingConnectionTest, MessagesOfAnySizeKeepTheirOrderBothWaysThroughTheMove) {
  const auto connection = connect(client_, socket_path());
  ASSERT_TRUE(run_until([&] { return !server_.opened.empty(); }));
  std::vector<std::string> sent;
  for (size_t size = 0; size < (1 << 20) + (1 << 18); size += size / 4 + 1) {
    client_.say(connection, sent.emplace_back(size, static_cast<char>(size)));
    server_.say(server_.latest, sent.back());
  }
  ASSERT_TRUE(run_until([&] { return server_.texts.size() + client_.texts.size() == 2 * sent.size(); }));
  EXPECT_TRUE(server_.texts == sent && client_.texts == sent);
  EXPECT_EQ(mapped_rings(), 2);
}

TEST_F(RingConnectionTest, AFullRingPushesBackUntilReadingResumes) {
  const auto connection = connect_and_move(client_);
  server_.network.pause_reading(server_.latest, true);
  const wire::Message message = wire::RaftFrame{std::string(2 * kRingBytes, 'x')};
  std::string frame;
  wire::append_frame(frame, message);
  client_.network.send(connection, message);
  EXPECT_FALSE(run_until([&] { return !server_.texts.empty(); }, 100ms));
  EXPECT_EQ(client_.network.backlog(connection), frame.size() - kRingBytes);
  server_.network.pause_reading(server_.latest, false);
  EXPECT_TRUE(run_until([&] { return !server_.texts.empty(); }));
}

TEST_F(RingConnectionTest, APeerThatDoesNotReadIsClosedAtTheLimit) {
  client_.network.pause_reading(connect_and_move(client_), true);
  ASSERT_TRUE(run_until([&] {
    server_.say(server_.latest, std::string(1 << 20, 'x'));
    return !server_.closed.empty();
  }));
  EXPECT_THAT(server_.closed[server_.latest], HasSubstr("not reading"));
}

TEST_F(RingConnectionTest, LastWordsArriveBeforeTheCloseAndTheMemoryIsFreed) {
  const auto connection = connect_and_move(client_);
  client_.say(connection, "last words");
  client_.network.send(connection, wire::Goodbye{"done"});
  client_.network.close(connection);
  ASSERT_TRUE(run_until([&] { return !server_.closed.empty(); }));
  EXPECT_THAT(server_.texts, ElementsAre("last words"));
  EXPECT_THAT(server_.closed[server_.latest], HasSubstr("done"));
  EXPECT_TRUE(run_until([] { return mapped_rings() == 0; }));
}

// Sends back each message, as often as it may. It sets no deadline, so a lost wake-up would be for ever.
struct Bouncer final : wire::Endpoint {
  Bouncer(Duration spin, int bounces) : loop({.spin = spin}), left(bounces) { network.serve(*this); }

  void on_open(Instant /*now*/, wire::ConnectionId connection, wire::Role /*peer*/) override {
    if (serves_first) network.send(connection, wire::RaftFrame{});
  }
  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& /*message*/) override {
    if (--left == 0) loop.stop();
    // The answer comes at any point of the peer's way to sleep, and now and then overfills the ring.
    for (const Instant until = now + random() % 30 * 1us; BootClock::now() < until;) {
    }
    network.send(connection, wire::RaftFrame{std::string(random() % 16 == 0 ? 3 * kRingBytes : 1, 'x')});
  }
  void on_close(Instant /*now*/, wire::ConnectionId /*connection*/, const std::string& /*why*/) override {}
  Instant poll(Instant /*now*/) override { return kNever; }

  Loop loop;
  Network network{loop, {.offer_rings = true}};
  std::minstd_rand random{1};
  int left;
  bool serves_first = false;
};

TEST_F(RingConnectionTest, NoWakeUpIsLostBetweenThreads) {
  for (const Duration spin : {0us, 15us}) {
    Bouncer listener(spin, -1);
    Bouncer dialler(spin, 5000);
    dialler.serves_first = true;
    listener.network.listen_unix({.path = folder_ / "bounce.sock"});
    dialler.network.dial(folder_ / "bounce.sock");
    dialler.loop.after(60s, [&] { dialler.loop.stop(); });
    std::thread thread([&] { listener.loop.run(); });
    dialler.loop.run();
    listener.loop.stop();
    thread.join();
    EXPECT_EQ(dialler.left, 0);
  }
}

TEST(RingsUnderAFileSizeLimit, AreDoneWithoutAndRaiseNoSignal) {
  const pid_t child = ::fork();
  if (child == 0) {
    const rlimit limit{kRingBytes, kRingBytes};
    ::_exit(::setrlimit(RLIMIT_FSIZE, &limit) == 0 && !Rings::make() ? 0 : 1);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace larch::net
