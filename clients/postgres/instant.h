#pragma once

#include "postgres_api.h"

namespace larch_fdw {

struct Server {
  std::string agents = "/run/larch/agent.sock";
  std::chrono::seconds timeout{30};
  auto operator<=>(const Server&) const = default;
};

// One view of a cluster. It opens at the first request, and closes with this object.
class Instant {
 public:
  explicit Instant(Server server) : server_(std::move(server)) {}
  ~Instant();
  Instant(const Instant&) = delete;
  Instant& operator=(const Instant&) = delete;

  larch::Ticket request(larch::Page page);

 private:
  void open();

  const Server server_;
  std::optional<larch::Session> session_;
  larch::ViewId view_;
  larch::Instant renewed_;
};

// Throws if the call fails, or if the statement is cancelled meanwhile.
larch::Result await(larch::Ticket& ticket);

// Invariant: the outermost query that is running reads one instant of each server, with all that it calls,
// and one with a new snapshot gets a new one. Under REPEATABLE READ, a whole transaction is one.
class Instants {
 public:
  static std::shared_ptr<Instants> of(Snapshot snapshot);
  Instant& on(const Server& server) { return instants_.try_emplace(server, server).first->second; }

 private:
  std::map<Server, Instant> instants_;
};

void hook_executor();  // When the library is loaded.

}  // namespace larch_fdw
