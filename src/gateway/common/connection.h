#pragma once

#include <array>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <set>

#include "gateway/common/earlier_writers.h"
#include "gateway/common/stopped_processes.h"
#include "gateway/common/translator.h"
#include "gateway/common/watchlist.h"
#include "net/loop.h"

namespace larch::gateway {

class Connection;

// What all connections have in common. It belongs to the loop's thread.
struct Host {
  net::Loop& loop;
  AsyncClient& client;
  std::string machine;
  PortSettings settings;
  Processes processes;
  EarlierWriters earlier_writers;
  size_t lingering = 0;  // Connections that have closed, and await the end of an update.
  size_t parting = 0;    // Sockets whose connections are over, and whose programs have yet to close.
  Watchlist writers{};   // Those that name no process, and may have an update on its way.
  std::set<Connection*> unsure_writers{};  // Those of them that may hide a close.
  StoppedProcesses stopped{};
  std::array<char, 64 << 10> read_buffer{};
  std::array<char, 16 << 10> discarded{};
  std::set<std::shared_ptr<Connection>> connections;
};

// Runs one Translator on one socket.
class Connection final : public Peer, public std::enable_shared_from_this<Connection> {
 public:
  static void start(Host& host, asio::ip::tcp::socket socket, uid_t user, MakeTranslator make_translator);
  Connection(Host& host, asio::ip::tcp::socket socket, uid_t user);

  // Destroys the Translator, so it must not be called from inside it.
  void finish();

  const PortSettings& settings() const override { return host_.settings; }
  void send(std::string_view bytes) override;
  void close() override;
  bool closing() const override { return closing_; }
  Activity activity() const override;
  Instant now() const override { return BootClock::now(); }
  void at(Instant time, std::function<void()> task) override;
  std::unique_ptr<AsyncSession> open_session(wire::Owner owner, uint64_t started) override;
  Process& process() override { return *process_; }
  bool serves_database(std::string_view name) const override;
  void note_client(std::string_view id) override;
  void note_region(std::string_view name) override;
  bool note_stake() override;
  bool has_stray_updates() override;
  bool has_hung_up() override;
  void note_exit() override;
  void note_if_no_stake();

 private:
  bool has_nameless_update() const { return !process_name_ && has_noted_stake_ && translator_->has_stake(); }
  bool may_hide_close() const;
  bool reveals_close();
  void cut();
  void finish_soon();
  void await_input();
  void read_input();
  void discard_input();
  void write_backlog();
  void join_process(const wire::Owner& owner, uint64_t started);
  void leave_process();
  std::unique_ptr<AsyncSession> share_session(SessionOptions options, uint64_t started);
  bool may_renew();
  bool is_out_of_sight();
  const Connection* other_region_of_namesake() const;

  Host& host_;
  asio::ip::tcp::socket socket_;
  const int descriptor_ = socket_.native_handle();
  asio::steady_timer timer_;
  uint64_t timers_set_ = 0;
  FarEnd far_end_;
  std::shared_ptr<Process> process_ = std::make_shared<Process>();
  std::optional<Processes::Name> process_name_;
  std::string machine_and_id_;
  std::optional<std::string> first_client_;
  Processes::Name region_ = 0;
  bool has_noted_stake_ = false;
  bool is_visible_mumps_ = false;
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

}  // namespace larch::gateway
