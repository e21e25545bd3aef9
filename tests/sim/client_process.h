#pragma once

#include <list>
#include <memory>

#include "sim/actor.h"
#include "sim/process.h"
#include "sim/setup.h"

namespace larch::sim {

// The shipped client core, with some actors on it, or with callers that a scenario scripts.
class ClientProcess final : public Process {
 public:
  ClientProcess(Timeline& timeline, Network& network, History& history, size_t number, ClientOptions options,
                const Workload& workload, size_t actors);

  // It lasts until the process dies.
  Caller& open_caller();
  std::list<Actor>& actors() { return actors_; }
  wire::Endpoint& endpoint() override { return *core_; }

 private:
  class Host final : public client::Host {
   public:
    explicit Host(Process& process) : process_(process) {}
    Instant now() override { return process_.now(); }
    void wake() override { process_.request_poll(); }

   private:
    Process& process_;
  };

  void on_start() override;
  void on_death() override;

  History& history_;
  const ClientOptions options_;
  const Workload workload_;
  const size_t actor_count_;
  Host host_{*this};
  std::unique_ptr<client::Core> core_;
  std::list<Actor> actors_;
  std::list<Caller> callers_;
};

}  // namespace larch::sim
