#include "gateway/omi/port/listener.h"

#include <pthread.h>

#include <asio/ip/host_name.hpp>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <thread>

#include "base/log.h"
#include "gateway/omi/port/admission.h"
#include "gateway/omi/port/connection.h"
#include "net/descriptor.h"

namespace larch::omi {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxConnections = 16384;
constexpr Duration kAcceptAgainAfter = 100ms;
// To erase each note at once would make and remove a file for every update.
constexpr Duration kEraseNotesEvery = 1s;

}  // namespace

class Listener::Shell {
 public:
  explicit Shell(const PortSettings& settings)
      : agent_socket_(settings.socket),
        client_(loop_, {.agents = {agent_socket_}}),
        host_{loop_, client_, asio::ip::host_name(), settings.databases,
              EarlierWriters(loop_, client_, agent_socket_ + ".writers")},
        acceptor_(listen(settings.port)) {
    log::info("serving OMI on 127.0.0.1:{}, to the users who may use {}", settings.port, agent_socket_);
    accept();
    loop_.every(kEraseNotesEvery, [this] {
      for (const auto& connection : host_.connections) connection->erase_needless_note();
    });
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "gateways");
      loop_.run();
    });
  }

  ~Shell() {
    loop_.post([this] {
      while (!host_.connections.empty()) std::shared_ptr(*host_.connections.begin())->finish();
      acceptor_.close();
      loop_.stop();
    });
    thread_.join();
  }

 private:
  tcp::acceptor listen(uint16_t port) try {
    return {loop_.context(), tcp::endpoint(asio::ip::address_v4::loopback(), port)};
  } catch (const std::system_error& error) {
    throw std::runtime_error(
        fmt::format("can't listen for OMI on 127.0.0.1:{}: {}", port, error.code().message()));
  }

  void accept() {
    acceptor_.async_accept([this](std::error_code error, tcp::socket socket) {
      if (!acceptor_.is_open()) return;
      if (error) {
        log::warning("can't accept a program's connection: {}", error.message());
        return loop_.after(kAcceptAgainAfter, [this] { accept(); });
      }
      // The port leaves a share for the agent's socket, where clients must come back to keep their locks.
      const size_t open = host_.connections.size() + host_.parting + being_checked_;
      if (net::is_reserved(socket.native_handle()) || open >= net::descriptor_limit() / 2) {
        log::warning("refused a program's connection: this agent is near its limit of {} open files",
                     net::descriptor_limit());
      } else if (open < kMaxConnections) {
        check_user(std::make_shared<tcp::socket>(std::move(socket)));
      } else {
        log::warning("refused a program's connection: {} are open", kMaxConnections);
      }
      accept();
    });
  }

  // On another thread, since the user database may be across a network.
  void check_user(const std::shared_ptr<tcp::socket>& socket) {
    ++being_checked_;
    asio::post(checker_, [this, socket] {
      loop_.post([this, socket, user = admitted_user(*socket)] {
        --being_checked_;
        if (user && acceptor_.is_open()) Connection::start(host_, std::move(*socket), *user);
      });
    });
  }

  std::optional<std::string> admitted_user(tcp::socket& socket) const {
    try {
      const std::optional<uid_t> user = user_at_far_end(socket);
      if (user && may_connect(*user, agent_socket_)) return name_of_user(*user);
      if (user) log::warning("refused a connection from user {}, who may not use {}", *user, agent_socket_);
      if (!user) log::info("refused a connection that no running program of this machine has open");
    } catch (const std::system_error& error) {
      log::warning("refused a program's connection: {}", error.what());
    }
    return std::nullopt;
  }

  const std::string agent_socket_;
  net::Loop loop_{{.spin = Spinner::kLong}};
  AsyncClient client_;
  Host host_;
  tcp::acceptor acceptor_;
  size_t being_checked_ = 0;
  asio::thread_pool checker_{1};
  std::thread thread_;
};

Listener::Listener(const PortSettings& settings) : shell_(std::make_unique<Shell>(settings)) {}

Listener::~Listener() = default;

}  // namespace larch::omi
