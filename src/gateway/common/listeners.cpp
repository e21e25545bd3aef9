#include "gateway/common/listeners.h"

#include <pthread.h>

#include <asio/ip/host_name.hpp>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <list>
#include <thread>

#include "base/log.h"
#include "gateway/common/admission.h"
#include "gateway/common/connection.h"
#include "net/descriptor.h"

namespace larch::gateway {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxConnections = 16384;
constexpr Duration kAcceptAgainAfter = 100ms;
// To erase each note at once would make and remove a file for every lock and update.
constexpr Duration kEraseNotesEvery = 1s;

}  // namespace

class Listeners::Shell {
 public:
  Shell(const std::vector<Service>& services, const PortSettings& settings)
      : agent_socket_(settings.socket),
        client_(loop_, {.agents = {agent_socket_}}),
        host_{loop_,
              client_,
              asio::ip::host_name(),
              settings,
              Processes(agent_socket_ + ".lockers"),
              EarlierWriters(loop_, client_, agent_socket_ + ".writers")} {
    for (const Service& service : services) listen(service);
    loop_.every(kEraseNotesEvery, [this] {
      for (const auto& connection : host_.connections) connection->note_if_no_stake();
    });
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "gateways");
      loop_.run();
    });
  }

  ~Shell() {
    loop_.post([this] {
      while (!host_.connections.empty()) std::shared_ptr(*host_.connections.begin())->finish();
      for (tcp::acceptor& acceptor : acceptors_) acceptor.close();
      loop_.stop();
    });
    thread_.join();
  }

 private:
  void listen(const Service& service) {
    try {
      acceptors_.emplace_back(loop_.context(), tcp::endpoint(asio::ip::address_v4::loopback(), service.port));
    } catch (const std::system_error& error) {
      throw std::runtime_error(fmt::format("can't listen for {} on 127.0.0.1:{}: {}", service.name,
                                           service.port, error.code().message()));
    }
    log::info("serving {} on 127.0.0.1:{}, to the users who may use {}", service.name, service.port,
              agent_socket_);
    accept(acceptors_.back(), service.make_translator);
  }

  void accept(tcp::acceptor& acceptor, MakeTranslator make) {
    acceptor.async_accept([this, &acceptor, make](std::error_code error, tcp::socket socket) {
      if (!acceptor.is_open()) return;
      if (error) {
        log::warning("can't accept a program's connection: {}", error.message());
        return loop_.after(kAcceptAgainAfter, [this, &acceptor, make] { accept(acceptor, make); });
      }
      // The ports leave a share for the agent's socket, where clients must come back to keep their locks.
      const size_t open = host_.connections.size() + host_.parting + being_checked_;
      if (net::is_reserved(socket.native_handle()) || open >= net::descriptor_limit() / 2) {
        log::warning("refused a program's connection: this agent is near its limit of {} open files",
                     net::descriptor_limit());
      } else if (open < kMaxConnections) {
        check_user(std::make_shared<tcp::socket>(std::move(socket)), make);
      } else {
        log::warning("refused a program's connection: {} are open", kMaxConnections);
      }
      accept(acceptor, make);
    });
  }

  // On another thread, since the user database may be across a network.
  void check_user(const std::shared_ptr<tcp::socket>& socket, MakeTranslator make) {
    ++being_checked_;
    asio::post(checker_, [this, socket, make] {
      loop_.post([this, socket, make, user = admitted_user(*socket)] {
        --being_checked_;
        if (user && acceptors_.front().is_open()) Connection::start(host_, std::move(*socket), *user, make);
      });
    });
  }

  std::optional<uid_t> admitted_user(tcp::socket& socket) const {
    try {
      const std::optional<uid_t> user = user_at_far_end(socket);
      if (user && may_connect(*user, agent_socket_)) return user;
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
  std::list<tcp::acceptor> acceptors_;
  size_t being_checked_ = 0;
  asio::thread_pool checker_{1};
  std::thread thread_;
};

Listeners::Listeners(const std::vector<Service>& services, const PortSettings& settings)
    : shell_(std::make_unique<Shell>(services, settings)) {}

Listeners::~Listeners() = default;

}  // namespace larch::gateway
