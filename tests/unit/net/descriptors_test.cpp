#include <sys/resource.h>

#include <asio/local/stream_protocol.hpp>

#include "net/sockets.h"
#include "unit/net/fixture.h"

namespace larch::net {
namespace {

class FewDescriptors : public NetworkFixture {
 protected:
  static constexpr size_t kLimit = 400;
  static constexpr size_t kCrowd = 170;  // Both ends of each are in this process.

  FewDescriptors() { getrlimit(RLIMIT_NOFILE, &before_); }
  ~FewDescriptors() override { setrlimit(RLIMIT_NOFILE, &before_); }

  // They say nothing, and wait to be accepted until the limit has been lowered.
  void crowd_in(const SocketAddress& address) {
    for (size_t each = 0; each < kCrowd; ++each) {
      crowd_.emplace_back(loop_.context()).connect(address);
      crowd_.back().non_blocking(true);
    }
    const rlimit few{kLimit, before_.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &few), 0);
  }
  size_t turned_away() {
    return std::ranges::count_if(crowd_, [](Socket& socket) {
      std::array<char, 64> space{};
      asio::error_code error;
      socket.read_some(asio::buffer(space), error);
      return error == asio::error::eof;
    });
  }
  static bool can_open(size_t files) {
    std::vector<Descriptor> opened;
    while (opened.size() < files) opened.emplace_back(dup(STDERR_FILENO));
    return static_cast<bool>(opened.back());
  }

 private:
  rlimit before_{};
  std::vector<Socket> crowd_;
};

TEST_F(FewDescriptors, ClientsLeaveRoomForFilesAndDials) {
  Recorder agent(loop_, {.handshake_timeout = 1h});
  agent.network.listen_unix({socket_path()});
  crowd_in(asio::local::stream_protocol::endpoint(socket_path()));
  EXPECT_TRUE(run_until([&] { return turned_away() >= 2 * kCrowd - kLimit * 3 / 4; }, 20s));
  EXPECT_TRUE(can_open(kLimit / 4));
}

TEST_F(FewDescriptors, StrangersLeaveRoomForOneWithACertificate) {
  Recorder server(loop_, as(wire::Role::server, "server-1"));
  Recorder agent(loop_, as(wire::Role::agent, "agent"));
  const uint16_t port = server.network.listen_tcp("127.0.0.1:0");
  crowd_in(asio::ip::tcp::endpoint(asio::ip::address_v4::loopback(), port));
  EXPECT_TRUE(agent.opened.contains(connect(agent, "127.0.0.1:" + std::to_string(port))));
  EXPECT_GE(turned_away(), kCrowd - kLimit / 4);
  EXPECT_TRUE(can_open(kLimit / 4));
}

}  // namespace
}  // namespace larch::net
