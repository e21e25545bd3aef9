#include "sim/processes/client_process.h"

namespace larch::sim {

ClientProcess::ClientProcess(Timeline& timeline, Network& network, History& history, size_t number,
                             const AgentProcess& neighbour, ClientOptions options, const Workload& workload,
                             size_t actors)
    : Process(timeline, network, fmt::format("client{}", number), wire::Role::local),
      history_(history),
      neighbour_(neighbour),
      options_(std::move(options)),
      workload_(workload),
      actor_count_(actors) {
  share_clock_with(neighbour);
}

wire::ConnectionId ClientProcess::dial(const std::string& address) {
  agent_ = address;
  table_ = address == neighbour_.name() ? neighbour_.lease_table() : cache::LeaseTable();
  return Process::dial(address);
}

void ClientProcess::send(wire::ConnectionId connection, const wire::Message& message) {
  if (const auto* request = std::get_if<wire::Request>(&message)) history_.on_sent(*request, agent_);
  Process::send(connection, message);
}

Caller& ClientProcess::open_caller() {
  return callers_.emplace_back(timeline(), history_, *core_, name(), SessionOptions{});
}

Mumps& ClientProcess::open_mumps(Mumps::Options options) {
  return jobs_.emplace_back(timeline(), history_, *this, *core_, options);
}

void ClientProcess::on_start() {
  core_ = std::make_unique<client::Core>(*this, host_, options_, wire::Owner{}, random().next());
  if (actor_count_ == 0) return;
  while (actors_.size() < actor_count_) actors_.emplace_back(timeline(), history_, *this, *core_, workload_);
  actors_.emplace_back(timeline(), history_, *this, *core_,
                       Workload{.think = workload_.think,
                                .write_odds = 0,
                                .lock_odds = 0,
                                .hot_locks = workload_.hot_locks,
                                .meddle_odds = 1});
}

void ClientProcess::on_death() {
  actors_.clear();
  callers_.clear();
  jobs_.clear();
  core_.reset();
}

}  // namespace larch::sim
