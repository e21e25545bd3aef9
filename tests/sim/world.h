#pragma once

#include <deque>

#include "sim/processes/agent_process.h"
#include "sim/processes/client_process.h"
#include "sim/processes/operator_process.h"
#include "sim/processes/server_process.h"
#include "sim/processes/subscriber_process.h"

namespace larch::sim {

// A whole deployment, formed and started, with the checks watching it.
class World {
 public:
  World(Timeline& timeline, Setup setup);
  ~World();
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  Timeline& timeline() { return timeline_; }
  const Setup& setup() const { return setup_; }
  Network& network() { return network_; }
  History& history() { return history_; }
  LogWatch& log() { return watch_; }
  std::deque<ServerProcess>& servers() { return servers_; }
  std::deque<AgentProcess>& agents() { return agents_; }
  std::deque<ClientProcess>& clients() { return clients_; }
  SubscriberProcess& subscriber() { return subscriber_.value(); }
  OperatorProcess& admin() { return admin_; }

  ServerProcess& server(ServerId id);  // The one that its name leads to.
  // Points the server's name at its other machine, which is empty the first time. No process starts or stops.
  ServerProcess& move_name(ServerId id);
  ServerProcess* leader();  // Of the highest term.
  ClientProcess& add_client(size_t agent, size_t actors = 0);
  std::vector<Process*> servers_at(const std::string& site);
  // Every process on the network between machines.
  std::vector<Process*> machines();

  std::string survey();  // A line for each server.

  // Ends all faults, and starts all but the servers that are no members.
  void heal();
  // Demands progress: every action ends, every lock comes free, the whole tree reads right, and every
  // member reaches the same state.
  void audit();
  // After that, if no call is under way and no lock is held.
  void audit_leftovers();

 private:
  void demand(const char* what, Duration limit, const std::function<bool()>& done);
  void demand_proofs();
  void audit_tree();
  void audit_replicas();

  Timeline& timeline_;
  Setup setup_;
  Network network_;
  History history_;
  OrderWatch orders_{timeline_};
  LogWatch watch_;
  std::deque<ServerProcess> servers_;
  std::deque<AgentProcess> agents_;
  std::deque<ClientProcess> clients_;
  OperatorProcess admin_;
  std::optional<SubscriberProcess> subscriber_;
};

}  // namespace larch::sim
