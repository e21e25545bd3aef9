#pragma once

#include <array>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <set>

#include "gateway/omi/peer.h"
#include "gateway/omi/port/earlier_writers.h"
#include "gateway/omi/port/watchlist.h"
#include "net/loop.h"

namespace larch::omi {

class Connection;

// What all connections have in common. It belongs to the loop's thread.
struct Host {
  net::Loop& loop;
  AsyncClient& client;
  std::string machine;
  std::vector<std::string> databases;
  EarlierWriters earlier_writers;
  std::set<const Connection*> lingering{};  // Those that have closed, and await the end of an update.
  size_t parting = 0;   // Sockets whose connections are over, and whose programs have yet to close.
  Watchlist writers{};  // Those that may have an update on its way.
  std::set<Connection*> unsure_writers{};  // Those of them that may hide a close.
  std::array<char, 64 << 10> read_buffer{};
  std::array<char, 16 << 10> discarded{};
  std::set<std::shared_ptr<Connection>> connections;
};

// Runs one Translator on one socket. Its session is renewed for as long as the socket is open.
class Connection final : public Peer, public std::enable_shared_from_this<Connection> {
 public:
  static void start(Host& host, asio::ip::tcp::socket socket, std::string user);
  Connection(Host& host, asio::ip::tcp::socket socket, std::string user);

  // Destroys the Translator, so it must not be called from inside it.
  void finish();

  void send(std::string_view bytes) override;
  void close() override;
  bool closing() const override { return closing_; }
  void after(Duration delay, std::function<void()> task) override;
  std::unique_ptr<AsyncSession> open_session(std::string program) override;
  bool serves_database(std::string_view name) const override;
  bool note_writer() override;
  bool has_stray_updates(const Span& span) override;
  Duration age() const override { return BootClock::now() - accepted_at_; }
  Instant deadline_in(Duration life) const override {
    return host_.client.can_keep_deadlines() ? BootClock::now() + life : kNever;
  }
  bool has_hung_up() override;
  void erase_needless_note();

 private:
  bool is_updating() const { return translator_->updating().has_value(); }
  bool is_updating(const Span& span) const;
  bool may_hide_close() const;
  bool reveals_close();
  void cut();
  void finish_soon();
  void await_input();
  void read_input();
  void discard_input();
  void write_backlog();

  Host& host_;
  asio::ip::tcp::socket socket_;
  const int descriptor_ = socket_.native_handle();
  const std::string user_;
  const Instant accepted_at_ = BootClock::now();
  asio::steady_timer timer_;
  uint64_t timers_set_ = 0;
  uint16_t far_port_ = 0;  // The program's end.
  bool has_note_ = false;
  const AsyncSession* session_ = nullptr;
  std::string backlog_;         // Not yet taken by the socket.
  bool has_new_input_ = false;  // Since the program's socket was last seen empty.
  bool closing_ = false;
  bool draining_ = false;  // Closing, once the backlog has gone.
  bool parting_ = false;   // The Translator closed it, so its last replies must arrive.
  bool lingering_ = false;
  std::unique_ptr<Translator> translator_;
};

}  // namespace larch::omi
