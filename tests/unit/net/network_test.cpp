#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "net/tls/openssl.h"
#include "unit/net/fixture.h"

namespace larch::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using wire::Role;

class NetworkTest : public NetworkFixture {
 protected:
  Descriptor connect_raw(std::string_view bytes) const {
    Descriptor raw(socket(AF_UNIX, SOCK_STREAM, 0));
    sockaddr_un address{.sun_family = AF_UNIX};
    socket_path().copy(address.sun_path, sizeof address.sun_path - 1);
    EXPECT_EQ(::connect(raw.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
    EXPECT_EQ(write(raw.get(), bytes.data(), bytes.size()), std::ssize(bytes));
    return raw;
  }

  std::string read_until_closed(const Descriptor& raw) {
    std::string bytes;
    EXPECT_TRUE(run_until([&] {
      std::array<char, 1024> space{};
      const ssize_t size = recv(raw.get(), space.data(), space.size(), MSG_DONTWAIT);
      if (size > 0) bytes.append(space.data(), size);
      return size == 0;
    }));
    return bytes;
  }

  void expect_ordered_delivery(Recorder& client, Recorder& server, const std::string& address) {
    const auto connection = connect(client, address);
    std::vector<std::string> sent;
    for (size_t size = 0; size < (2 << 20); size += size / 4 + 1) {
      client.say(connection, sent.emplace_back(size, static_cast<char>(size)));
    }
    ASSERT_TRUE(run_until([&] { return server.texts.size() == sent.size(); }));
    EXPECT_TRUE(server.texts == sent);
    EXPECT_EQ(client.network.backlog(connection), 0);
  }
};

TEST_F(NetworkTest, MessagesOfAnySizeArriveInOrderOverTls) {
  Recorder server(loop_, as(Role::server, "server-1"));
  Recorder client(loop_, as(Role::agent, "agent"));
  expect_ordered_delivery(client, server, listen(server));
}

TEST_F(NetworkTest, MessagesOfAnySizeArriveInOrderOverAUnixSocket) {
  Recorder server(loop_);
  Recorder client(loop_);
  server.network.listen_unix({.path = socket_path()});
  expect_ordered_delivery(client, server, socket_path());
  EXPECT_EQ(server.network.peer(server.latest)->address, "process " + std::to_string(getpid()));
}

TEST_F(NetworkTest, EachSideLearnsTheOthersRoleAndName) {
  Recorder server(loop_, as(Role::server, "server-1"));
  Recorder client(loop_, as(Role::admin, "admin"));
  const auto connection =
      connect(client, "localhost:" + std::to_string(server.network.listen_tcp("localhost:0")));
  ASSERT_TRUE(run_until([&] { return !server.opened.empty(); }));
  EXPECT_EQ(server.opened[server.latest], Role::admin);
  EXPECT_EQ(client.network.peer(connection)->name, "server-1");
}

TEST_F(NetworkTest, ADialledPeerMustBeAServer) {
  Recorder listener(loop_, as(Role::agent, "agent"));
  Recorder client(loop_, as(Role::admin, "admin"));
  EXPECT_THAT(client.closed[connect(client, listen(listener))], HasSubstr("role agent, not server"));
  EXPECT_THAT(listener.opened, IsEmpty());
}

TEST_F(NetworkTest, AnotherClustersCertificateIsRefused) {
  Recorder server(loop_, as(Role::server, "server-1"));
  Recorder stranger(loop_, as(Role::server, "server-2", "theirs"));
  EXPECT_THAT(stranger.closed[connect(stranger, listen(server))], HasSubstr("not valid in this cluster"));
  EXPECT_THAT(server.opened, IsEmpty());
}

TEST_F(NetworkTest, RenewalKeepsOpenConnectionsAndServesNewOnes) {
  const auto tls = as(Role::server, "server-1").tls;
  Recorder server(loop_, {.tls = tls});
  Recorder client(loop_, as(Role::agent, "agent"));
  const std::string address = listen(server);
  const auto before = connect(client, address);

  const auto old_expiry = tls->expiry();
  make_authority({folder_ / "ours.pem", folder_ / "ours.key"}, std::chrono::days(4000));
  certify(Role::server, "server-1", "ours", std::chrono::days(60));
  tls->reload();
  EXPECT_GT(tls->expiry(), old_expiry);

  client.say(connect(client, address), "new");
  client.say(before, "old");
  EXPECT_TRUE(run_until([&] { return server.texts.size() == 2; }));
}

TEST_F(NetworkTest, ABadCertificateFileLeavesTheGoodOneInUse) {
  const auto tls = as(Role::server, "server-1").tls;
  const auto context = tls->context();
  certify(Role::server, "server-1", "theirs");
  tls->reload();
  certify(Role::server, "server-1", "ours", std::chrono::days(-1));
  tls->reload();
  remove(folder_ / "server-1.pem");
  tls->reload();
  EXPECT_EQ(tls->context(), context);
}

TEST_F(NetworkTest, ARenewalIsTakenUpOnlyOnceItIsValid) {
  const auto tls = as(Role::server, "server-1").tls;
  const auto context = tls->context();
  const std::string file = certify(Role::server, "server-1").identity;
  const auto certificate = openssl::read_certificate(file);
  const auto key = openssl::read_key(file);
  const time_t start = time(nullptr) + 2;
  ASN1_TIME_set(X509_getm_notBefore(certificate.get()), start);
  X509_sign(certificate.get(), openssl::read_key(folder_ / "ours.key").get(), EVP_sha256());
  {
    const openssl::Owned<BIO> output(BIO_new_file(file.c_str(), "w"));
    PEM_write_bio_X509(output.get(), certificate.get());
    PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }
  EXPECT_TRUE(run_until([&] {
    tls->reload();
    return tls->context() != context;
  }));
  EXPECT_GE(time(nullptr), start);
}

TEST_F(NetworkTest, AnotherClustersFilesAreNoRenewal) {
  const auto tls = as(Role::server, "server-1").tls;
  const auto context = tls->context();
  const AuthorityFiles authority{folder_ / "ours.pem", folder_ / "ours.key"};
  const auto own_key = folder_ / "own.key";

  rename(authority.key, own_key);
  certify(Role::server, "server-1");  // The same id, under another key.
  tls->reload();
  EXPECT_EQ(tls->context(), context);

  rename(own_key, authority.key);
  remove(authority.certificate);
  make_authority(authority, std::chrono::days(3650));  // The same key, under another id.
  certify(Role::server, "server-1");
  tls->reload();
  EXPECT_EQ(tls->context(), context);
}

TEST_F(NetworkTest, ARenewalKeepsTheRoleAndAServersName) {
  const auto is_taken = [&](Role role, const std::string& name, Role new_role, const std::string& new_name) {
    const TlsFiles files = certify(role, name);
    Tls tls(files);
    const auto context = tls.context();
    rename(certify(new_role, new_name).identity, files.identity);
    tls.reload();
    return tls.context() != context;
  };
  EXPECT_FALSE(is_taken(Role::server, "server-1", Role::server, "server-2"));
  EXPECT_FALSE(is_taken(Role::server, "server-1", Role::agent, "agent"));
  EXPECT_FALSE(is_taken(Role::agent, "agent", Role::admin, "admin"));
  EXPECT_TRUE(is_taken(Role::agent, "agent", Role::agent, "agent-app1"));
}

TEST_F(NetworkTest, EveryFailedDialEndsInAClose) {
  Recorder client(loop_, as(Role::agent, "agent"));
  for (const std::string& address :
       {socket_path(), "/" + std::string(200, 'x'), std::string("127.0.0.1:x")}) {
    EXPECT_TRUE(client.closed.contains(connect(client, address))) << address;
  }
}

TEST_F(NetworkTest, ASilentPeerTimesOut) {
  Loop never_run;
  Recorder server(never_run, as(Role::server, "server-1"));
  NetworkOptions options = as(Role::agent, "agent");
  options.handshake_timeout = 50ms;
  Recorder client(loop_, options);
  EXPECT_THAT(client.closed[connect(client, listen(server))], HasSubstr("timed out"));
}

TEST_F(NetworkTest, ADescriptorTravelsWithThePreamble) {
  const Descriptor memory(memfd_create("test", 0));
  ASSERT_EQ(write(memory.get(), "x", 1), 1);
  Recorder server(loop_);
  Recorder client(loop_);
  server.network.listen_unix({.path = socket_path(), .descriptor = memory.get()});
  const Descriptor copy = client.network.take_descriptor(connect(client, socket_path()));
  char byte = 0;
  EXPECT_EQ(pread(copy.get(), &byte, 1, 0), 1);
  EXPECT_EQ(byte, 'x');
}

TEST_F(NetworkTest, AMalformedFrameGetsAGoodbyeAndHarmsNoOtherConnection) {
  Recorder server(loop_);
  Recorder client(loop_);
  server.network.listen_unix({.path = socket_path()});
  const auto connection = connect(client, socket_path());
  const std::string preamble(wire::kPreamble);
  EXPECT_THAT(read_until_closed(connect_raw(preamble + "\xff\xff\xff\x7f")), HasSubstr("over the limit"));
  EXPECT_THAT(read_until_closed(connect_raw(preamble + std::string("\x01\0\0\0\x03", 5))),
              HasSubstr("malformed frame"));
  client.say(connection, "still here");
  EXPECT_TRUE(run_until([&] { return !server.texts.empty(); }));
}

TEST_F(NetworkTest, AnotherProtocolOrTooOldAVersionIsToldOursAndNeverOpens) {
  Recorder server(loop_);
  server.network.listen_unix({.path = socket_path()});
  EXPECT_EQ(read_until_closed(connect_raw("GET /")), wire::kPreamble);
  EXPECT_THAT(read_until_closed(connect_raw("LARCH\r\n\x03")),
              AllOf(testing::StartsWith(std::string(wire::kPreamble)), HasSubstr("upgrade the older")));
  EXPECT_THAT(server.opened, IsEmpty());
}

TEST_F(NetworkTest, ALaterReleaseIsSpokenToInThisVersion) {
  Recorder server(loop_);
  server.network.listen_unix({.path = socket_path()});
  const Descriptor raw = connect_raw("LARCH\r\n\x7f");
  ASSERT_TRUE(run_until([&] { return !server.opened.empty(); }));
  EXPECT_EQ(server.network.peer(server.latest)->version, wire::kNewestVersion);
}

TEST_F(NetworkTest, APeerThatDoesNotReadIsClosedAtTheLimit) {
  Recorder server(loop_, {.max_local_backlog = 1 << 20});
  server.network.listen_unix({.path = socket_path()});
  const Descriptor raw = connect_raw(wire::kPreamble);
  ASSERT_TRUE(run_until([&] {
    server.say(server.latest, std::string(64 << 10, 'x'));
    return !server.closed.empty();
  }));
  EXPECT_THAT(server.closed[server.latest], HasSubstr("not reading"));
}

TEST_F(NetworkTest, PausedReadingPushesBackUntilResumed) {
  Recorder server(loop_);
  Recorder client(loop_);
  server.network.listen_unix({.path = socket_path()});
  const auto connection = connect(client, socket_path());
  ASSERT_TRUE(run_until([&] { return !server.opened.empty(); }));
  server.network.pause_reading(server.latest, true);
  client.say(connection, std::string(2 << 20, 'x'));
  EXPECT_FALSE(run_until([&] { return !server.texts.empty(); }, 100ms));
  EXPECT_GT(client.network.backlog(connection), 0);
  server.network.pause_reading(server.latest, false);
  EXPECT_TRUE(run_until([&] { return !server.texts.empty(); }));
}

TEST_F(NetworkTest, ClosingSendsWhatIsQueuedAndRaisesNoEvent) {
  Recorder server(loop_, as(Role::server, "server-1"));
  Recorder client(loop_, as(Role::agent, "agent"));
  const auto connection = connect(client, listen(server));
  client.say(connection, "last words");
  client.network.send(connection, wire::Goodbye{"done"});
  client.network.close(connection);
  ASSERT_TRUE(run_until([&] { return !server.closed.empty(); }));
  EXPECT_THAT(server.texts, ElementsAre("last words"));
  EXPECT_THAT(server.closed[server.latest], HasSubstr("done"));
  EXPECT_THAT(client.closed, IsEmpty());
}

TEST_F(NetworkTest, ADeadProcesssSocketIsReplacedButNotALiveOnes) {
  Recorder second(loop_);
  {
    Recorder first(loop_);
    first.network.listen_unix({.path = socket_path()});
    EXPECT_THROW(second.network.listen_unix({.path = socket_path()}), std::runtime_error);
  }
  second.network.listen_unix({.path = socket_path(), .mode = 0600});
  EXPECT_EQ(std::filesystem::status(socket_path()).permissions(), static_cast<std::filesystem::perms>(0600));
}

}  // namespace
}  // namespace larch::net
