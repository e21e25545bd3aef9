#include "net/race.h"

#include <sys/socket.h>

#include <asio/post.hpp>

namespace larch::net {

void Race::start() {
  const size_t which = runners_.size();
  if (which == addresses_.size() || !done_) return;
  const auto ended = [weak = weak_from_this(), which](asio::error_code error) {
    if (const auto race = weak.lock()) race->on_ended(which, error);
  };
  Socket& runner = runners_.emplace_back(timer_.get_executor());
  const auto protocol = addresses_[which].protocol();
  // Asio's own socket would be open to a fork and exec on another thread.
  const int descriptor = socket(protocol.family(), protocol.type() | SOCK_CLOEXEC, protocol.protocol());
  if (descriptor < 0) {
    const asio::error_code error(errno, asio::error::get_system_category());
    return asio::post(timer_.get_executor(), [ended, error] { ended(error); });
  }
  runner.assign(protocol, descriptor);
  runner.async_connect(addresses_[which], ended);

  if (runners_.size() == addresses_.size()) return;
  timer_.expires_after(kHeadStart);
  timer_.async_wait([weak = weak_from_this()](asio::error_code cancelled) {
    if (const auto race = weak.lock(); race && !cancelled) race->start();
  });
}

void Race::on_ended(size_t which, asio::error_code error) {
  if (error && ++failures_ < addresses_.size()) return start();
  if (const Done done = std::exchange(done_, {})) done(error, runners_[which], addresses_[which]);
}

}  // namespace larch::net
