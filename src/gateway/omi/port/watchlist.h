#pragma once

#include <sys/epoll.h>

#include <cerrno>
#include <optional>
#include <span>
#include <vector>

#include "net/descriptor.h"

namespace larch::omi {

// Finds the sockets that have input or a hang-up, at no cost for those that have neither.
class Watchlist {
 public:
  // A socket may be added twice. Its close removes it.
  bool add(int socket, void* owner) {
    epoll_event wanted{.events = EPOLLIN | EPOLLRDHUP, .data = {.ptr = owner}};
    return ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &wanted) == 0 || errno == EEXIST;
  }
  void remove(int socket) { ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket, nullptr); }

  // Valid until the next call. None if the kernel won't say.
  std::optional<std::span<const epoll_event>> ready() {
    for (;; events_.resize(2 * events_.size())) {
      const int count = ::epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), 0);
      if (count < 0) return std::nullopt;
      if (const auto found = static_cast<size_t>(count); found < events_.size())
        return std::span(events_).first(found);
    }
  }

 private:
  net::Descriptor epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  std::vector<epoll_event> events_ = std::vector<epoll_event>(8);
};

}  // namespace larch::omi
