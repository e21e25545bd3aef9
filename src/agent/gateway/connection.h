#pragma once

#include <array>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <set>

#include "agent/gateway/stopped_processes.h"
#include "agent/gateway/translator.h"
#include "net/loop.h"

namespace larch::gateway {

class Connection;

// What all connections have in common. It belongs to the loop's thread.
struct Host {
  net::Loop& loop;
  AsyncClient& client;
  std::string machine;
  StoppedProcesses stopped;
  std::array<char, 64 << 10> read_buffer{};
  std::set<std::shared_ptr<Connection>> connections;
};

// Runs one Translator on one socket.
class Connection final : public Peer, public std::enable_shared_from_this<Connection> {
 public:
  static void start(Host& host, asio::ip::tcp::socket socket, MakeTranslator make_translator);
  Connection(Host& host, asio::ip::tcp::socket socket);

  // Destroys the Translator, so it must not be called from inside it.
  void finish();

  void send(std::string_view bytes) override;
  void close() override;
  Instant now() const override { return BootClock::now(); }
  void at(Instant time, std::function<void()> task) override;
  std::unique_ptr<AsyncSession> open_session(wire::Owner owner) override;
  bool expired() const override { return expired_; }

 private:
  void await_input();
  void read_input();
  void write_backlog();
  void expire_process();
  bool same_process(const Connection& other) const;

  Host& host_;
  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  uint64_t timers_set_ = 0;
  FarEnd far_end_;
  wire::Owner first_owner_;
  std::string backlog_;  // Not yet taken by the socket.
  bool closing_ = false;
  bool expired_ = false;
  std::unique_ptr<Translator> translator_;
};

}  // namespace larch::gateway
