#include "net/sockets.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <asio/local/stream_protocol.hpp>
#include <asio/steady_timer.hpp>
#include <cstring>
#include <filesystem>
#include <sstream>

#include "base/log.h"
#include "base/random.h"
#include "net/address.h"

namespace larch::net {
namespace {

constexpr Duration kAcceptPause = 250ms;

void set_option(Socket& socket, int level, int name, int64_t value) {
  const auto number = static_cast<int>(value);
  if (setsockopt(socket.native_handle(), level, name, &number, sizeof number) != 0) {
    throw std::system_error(errno, std::generic_category(), "setsockopt");
  }
}

// `before_listening` runs while nobody can connect yet.
Acceptor open_acceptor(asio::io_context& context, const SocketAddress& address,
                       const std::function<void()>& before_listening) {
  raise_descriptor_limit();
  Acceptor acceptor(context, address.protocol());
  fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
  acceptor.set_option(asio::socket_base::reuse_address(true));
  acceptor.bind(address);
  before_listening();
  acceptor.listen();
  return acceptor;
}

asio::error_code try_connecting(const std::string& path) {
  asio::io_context context;
  asio::error_code error;
  asio::local::stream_protocol::socket(context).connect(path, error);
  return error;
}

bool is_dead_socket(const std::string& path) {
  if (!std::filesystem::is_socket(path)) return false;
  const asio::error_code error = try_connecting(path);
  if (!error) throw std::runtime_error("another process is serving it");
  return error == asio::error::connection_refused;
}

// One message of bytes, with room for one descriptor.
struct Parcel {
  Parcel(void* bytes, size_t size) : part{bytes, size} {}

  iovec part;
  // Not CMSG_SPACE, whose padding would let a second descriptor in.
  alignas(cmsghdr) std::array<char, CMSG_LEN(sizeof(int))> control{};
  msghdr header{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

Acceptor bind_tcp(asio::io_context& context, const std::string& address) try {
  const HostPort where = parse_address(address);
  const auto found = asio::ip::tcp::resolver(context).resolve(where.host, std::to_string(where.port),
                                                              asio::ip::tcp::resolver::numeric_service);
  return open_acceptor(context, found.begin()->endpoint(), [] {});
} catch (const std::exception& error) {
  throw std::runtime_error(fmt::format("can't listen on {}: {}", address, error.what()));
}

Acceptor bind_unix(asio::io_context& context, const UnixListener& listener) try {
  namespace fs = std::filesystem;
  if (listener.path.size() >= sizeof(sockaddr_un::sun_path)) {
    throw std::runtime_error("a socket's path can be at most 107 bytes long");
  }
  fs::create_directories(fs::absolute(listener.path).parent_path());
  // A program waits for a dead socket, but fails if there is none. So the name is never let go.
  std::string bound = listener.path;
  if (is_dead_socket(bound)) {
    if (bound.size() + 1 < sizeof(sockaddr_un::sun_path)) bound += '~';
    if (is_dead_socket(bound)) fs::remove(bound);
  }
  return open_acceptor(context, asio::local::stream_protocol::endpoint(bound), [&] {
    fs::permissions(bound, static_cast<fs::perms>(listener.mode));
    fs::rename(bound, listener.path);
  });
} catch (const std::exception& error) {
  throw std::runtime_error(fmt::format("can't listen on {}: {}", listener.path, error.what()));
}

bool is_served(const std::string& path) { return !try_connecting(path); }

asio::ip::tcp::endpoint as_tcp(const SocketAddress& address) {
  asio::ip::tcp::endpoint endpoint;
  std::memcpy(endpoint.data(), address.data(), std::min(address.size(), endpoint.capacity()));
  return endpoint;
}

void keep_accepting(const std::shared_ptr<Acceptor>& acceptor, std::function<void(Socket)> on_socket) {
  acceptor->async_accept([weak = std::weak_ptr(acceptor), on_socket = std::move(on_socket)](
                             asio::error_code error, Socket socket) {
    const auto acceptor = weak.lock();
    if (!acceptor) return;
    if (!error) {
      keep_accepting(acceptor, on_socket);
      on_socket(std::move(socket));
      return;
    }
    log::warning("can't accept a connection: {}", error.message());
    auto pause = std::make_shared<asio::steady_timer>(acceptor->get_executor(), kAcceptPause);
    pause->async_wait([pause, weak, on_socket](asio::error_code) {
      if (const auto alive = weak.lock()) keep_accepting(alive, on_socket);
    });
  });
}

void tune_tcp(Socket& socket, Duration dead_peer_timeout) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, dead_peer_timeout / 1ms);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  // Else a follower would probe a thousand idle agents in the same instant, again and again.
  const auto choices = static_cast<uint64_t>(dead_peer_timeout / 2s + 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE,
             std::max<int64_t>(1, dead_peer_timeout / 4s + static_cast<int64_t>(random_number() % choices)));
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
}

void delay_acknowledgements(int descriptor) {
  const int quick = 0;
  setsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &quick, sizeof quick);  // Only a saving, if it works.
}

Peer describe_peer(Socket& socket) {
  const SocketAddress address = socket.remote_endpoint();
  if (address.protocol().family() != AF_UNIX) {
    std::ostringstream text;
    text << as_tcp(address);
    return {.address = text.str()};
  }
  ucred credentials{};
  socklen_t size = sizeof credentials;
  if (getsockopt(socket.native_handle(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0) {
    throw std::system_error(errno, std::generic_category(), "SO_PEERCRED");
  }
  return {.address = fmt::format("process {}", credentials.pid), .user = credentials.uid};
}

void send_with_descriptor(Socket& socket, std::string_view bytes, int descriptor) {
  std::string copy(bytes);
  Parcel parcel(copy.data(), copy.size());
  cmsghdr* rights = CMSG_FIRSTHDR(&parcel.header);
  *rights = {.cmsg_len = CMSG_LEN(sizeof descriptor), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), &descriptor, sizeof descriptor);
  if (sendmsg(socket.native_handle(), &parcel.header, MSG_NOSIGNAL) != std::ssize(bytes)) {
    throw std::system_error(errno, std::generic_category(), "sendmsg");
  }
}

size_t receive_with_descriptor(Socket& socket, std::span<char> space, Descriptor& descriptor,
                               asio::error_code& error) {
  Parcel parcel(space.data(), space.size());
  const ssize_t size = recvmsg(socket.native_handle(), &parcel.header, MSG_CMSG_CLOEXEC);
  if (size <= 0) {
    error = size == 0 ? asio::error::eof : asio::error_code(errno, asio::error::get_system_category());
    return 0;
  }
  const cmsghdr* rights = CMSG_FIRSTHDR(&parcel.header);
  if (rights != nullptr && rights->cmsg_type == SCM_RIGHTS && rights->cmsg_len >= CMSG_LEN(sizeof(int))) {
    int number = -1;
    std::memcpy(&number, CMSG_DATA(rights), sizeof number);
    descriptor = Descriptor(number);
  }
  return static_cast<size_t>(size);
}

}  // namespace larch::net
