#pragma once

#include <list>
#include <memory>

#include "sim/actors/actor.h"
#include "sim/processes/agent_process.h"
#include "sim/setup.h"

namespace larch::sim {

// The shipped client core, with some actors on it, or with callers that a scenario scripts.
// It shares a machine, and so a clock and memory, with its first agent.
class ClientProcess final : public Process {
 public:
  ClientProcess(Timeline& timeline, Network& network, History& history, size_t number,
                const AgentProcess& neighbour, ClientOptions options, const Workload& workload,
                size_t actors);

  // Each lasts until the process dies.
  Caller& open_caller();
  Mumps& open_mumps(Mumps::Options options = {});
  client::Core& core() { return *core_; }  // For sessions that the History is not to know of.
  std::list<Actor>& actors() { return actors_; }
  wire::ConnectionId dial(const std::string& address) override;
  void send(wire::ConnectionId connection, const wire::Message& message) override;
  wire::Endpoint& endpoint() override { return *core_; }

 private:
  class Host final : public client::Host {
   public:
    explicit Host(ClientProcess& process) : process_(process) {}
    Instant now() override { return process_.now(); }
    void wake() override { process_.request_poll(); }
    cache::LeaseTable lease_table(wire::ConnectionId /*connection*/) override { return process_.table_; }

   private:
    ClientProcess& process_;
  };

  void on_start() override;
  void on_death() override;

  History& history_;
  const AgentProcess& neighbour_;
  std::string agent_;        // That was dialled last.
  cache::LeaseTable table_;  // Its own.
  const ClientOptions options_;
  const Workload workload_;
  const size_t actor_count_;
  Host host_{*this};
  std::unique_ptr<client::Core> core_;
  std::list<Actor> actors_;
  std::list<Caller> callers_;
  std::list<Mumps> jobs_;
};

}  // namespace larch::sim
