#include "gateway/common/listeners.h"

#include <pthread.h>

#include <asio/ip/host_name.hpp>
#include <list>
#include <thread>

#include "base/log.h"
#include "gateway/common/connection.h"

namespace larch::gateway {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxConnections = 16384;
constexpr Duration kAcceptAgainAfter = 100ms;
// To note each unlock at once would make and remove a file for every lock.
constexpr Duration kNoteUnlocksEvery = 1s;

}  // namespace

class Listeners::Shell {
 public:
  Shell(const std::vector<Service>& services, const std::string& socket)
      : client_(loop_, {.agents = {socket}}),
        host_{loop_, client_, asio::ip::host_name(), Processes(socket + ".lockers")} {
    for (const Service& service : services) listen(service);
    loop_.every(kNoteUnlocksEvery, [this] {
      for (const auto& connection : host_.connections) connection->note_if_unlocked();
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
    log::info("serving {} on 127.0.0.1:{}, to every user of this machine", service.name, service.port);
    accept(acceptors_.back(), service.make_translator);
  }

  void accept(tcp::acceptor& acceptor, MakeTranslator make) {
    acceptor.async_accept([this, &acceptor, make](std::error_code error, tcp::socket socket) {
      if (!acceptor.is_open()) return;
      if (error) {
        log::warning("can't accept a program's connection: {}", error.message());
        return loop_.after(kAcceptAgainAfter, [this, &acceptor, make] { accept(acceptor, make); });
      }
      if (host_.connections.size() < kMaxConnections) {
        Connection::start(host_, std::move(socket), make);
      } else {
        log::warning("refused a program's connection: {} are open", kMaxConnections);
      }
      accept(acceptor, make);
    });
  }

  net::Loop loop_{{.spin = Spinner::kLong}};
  AsyncClient client_;
  Host host_;
  std::list<tcp::acceptor> acceptors_;
  std::thread thread_;
};

Listeners::Listeners(const std::vector<Service>& services, const std::string& socket)
    : shell_(std::make_unique<Shell>(services, socket)) {}

Listeners::~Listeners() = default;

}  // namespace larch::gateway
