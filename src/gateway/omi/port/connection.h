#pragma once

#include <array>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <set>

#include "gateway/omi/peer.h"
#include "gateway/omi/port/earlier_writers.h"
#include "gateway/omi/port/reply_watch.h"
#include "gateway/omi/port/stopped_processes.h"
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
  StoppedProcesses stopped{};
  ReplyWatch replies{};
  std::map<uid_t, Instant> last_closes{};
  std::array<char, 64 << 10> read_buffer{};
  std::array<char, 16 << 10> discarded{};
  std::set<std::shared_ptr<Connection>> connections;
};

// Runs one Translator on one socket.
class Connection final : public Peer, public std::enable_shared_from_this<Connection> {
 public:
  static void start(Host& host, asio::ip::tcp::socket socket, uid_t user);
  Connection(Host& host, asio::ip::tcp::socket socket, uid_t user);

  // Destroys the Translator, so it must not be called from inside it.
  void finish();

  void send(std::string_view bytes) override;
  void close() override;
  bool closing() const override { return closing_; }
  void after(Duration delay, std::function<void()> task) override;
  std::unique_ptr<AsyncSession> open_session(std::string program) override;
  bool serves_database(std::string_view name) const override;
  void note_client(std::string_view id) override;
  bool note_writer() override;
  bool has_stray_updates(const Span& span) override;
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
  std::optional<ReplyWatch::Need> need_to_watch();
  void write_backlog();
  bool may_renew();
  Duration silence_left();
  void expire_if_silent();
  bool is_out_of_sight();

  Host& host_;
  asio::ip::tcp::socket socket_;
  const int descriptor_ = socket_.native_handle();
  asio::steady_timer timer_;
  uint64_t timers_set_ = 0;
  FarEnd far_end_;
  Instant last_active_;  // When it last sent a request or awaited a reply.
  Instant last_look_;    // At its silence.
  Duration paused_{};    // The agent, in that silence.
  std::optional<std::string> first_client_;
  std::optional<Instant> next_watch_;  // None until it has held a lock.
  size_t watches_ = 0;
  uint64_t bytes_sent_ = 0;
  bool has_note_ = false;
  std::shared_ptr<const Search> search_;
  bool has_warned_of_sight_ = false;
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
