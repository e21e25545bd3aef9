#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "net/loop.h"

namespace larch::peers {

// A TCP connection to a peer on loopback. What is sent in one turn of the loop leaves in one write, as
// Larch's own connections do. Losing it ends the benchmark.
class Stream : private net::Loop::Poller {
 public:
  Stream(net::Loop& loop, uint16_t port);
  ~Stream() override;

 protected:
  void send(std::string_view bytes);
  // Takes one message from the front, and returns its size: zero if it isn't all there yet.
  virtual size_t consume(std::string_view input) = 0;
  // The last chance to send in this turn.
  virtual void before_write() {}

 private:
  Instant poll(Instant /*now*/) override { return kNever; }
  void flush() override;
  void receive();

  struct State;
  net::Loop& loop_;
  std::unique_ptr<State> state_;
};

}  // namespace larch::peers
