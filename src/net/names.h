#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/threads/mutex.h"
#include "net/sockets.h"

namespace larch::net {

// Turns the addresses that are dialled into sockets' addresses. Each name is looked up on a thread of its
// own, so a slow one delays no other. While a lookup is slow or fails, the name keeps its last result.
class Names {
 public:
  // No addresses means failure.
  using Found = std::function<void(const std::vector<SocketAddress>& addresses, const std::string& trouble)>;

  Names(asio::io_context& context, LookUp look_up);
  ~Names();

  // `found` may be called before this returns. Throws std::invalid_argument.
  void find(const std::string& address, Found found);
  // That one took a connection and was no use, so it goes last from now on.
  void shun(const std::string& address, const SocketAddress& which);

 private:
  struct Name {
    std::vector<SocketAddress> known;
    std::optional<SocketAddress> shunned;
    std::vector<Found> waiting;
    bool looking = false;
  };
  // A lookup can't be cancelled, so its thread may outlive us.
  struct Home {
    Mutex mutex;
    Names* names ABSL_GUARDED_BY(mutex) = nullptr;
  };

  void look_up(const std::string& address, const HostPort& where);
  static void answer(Name& name, const std::string& trouble);

  asio::io_context& context_;
  const LookUp look_up_;
  const std::shared_ptr<Home> home_ = std::make_shared<Home>();
  std::map<std::string, Name> names_;
};

}  // namespace larch::net
