#pragma once

#include <asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "net/sockets.h"

namespace larch::net {

// Connects to whichever of some addresses answers first. Each starts a little after the one before, or when
// that fails, as in RFC 8305. Destroying it ends the race.
class Race : public std::enable_shared_from_this<Race> {
 public:
  static constexpr Duration kHeadStart = 250ms;
  // Called once, and never from inside start(). With an error, all have failed.
  using Done = std::function<void(asio::error_code error, Socket& winner, const SocketAddress& address)>;

  Race(const asio::any_io_executor& executor, std::vector<SocketAddress> addresses, Done done)
      : addresses_(std::move(addresses)), done_(std::move(done)), timer_(executor) {}

  void start();

 private:
  void on_ended(size_t which, asio::error_code error);

  const std::vector<SocketAddress> addresses_;
  Done done_;
  asio::steady_timer timer_;
  std::deque<Socket> runners_;
  size_t failures_ = 0;
};

}  // namespace larch::net
