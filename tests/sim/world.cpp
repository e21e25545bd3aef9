#include "sim/world.h"

#include "consensus/members/standby.h"

#include <algorithm>

namespace larch::sim {
namespace {

// Time for connections to recover, for a dead session to expire, and then for those who waited for it.
constexpr Duration kRecovery = 40s;
constexpr Duration kAuditPeriod = 20ms;

state::Options of_next_release(state::Options options) {
  options.newest_format = kNextFormat;
  return options;
}

}  // namespace

World::World(Timeline& timeline, Setup setup)
    : timeline_(timeline),
      setup_(std::move(setup)),
      network_(timeline),
      history_(timeline, of_next_release(setup_.state), setup_.checks_tables),
      watch_(timeline, setup_, history_, orders_),
      admin_(timeline, network_, orders_, setup_) {
  network_.set_weather(setup_.weather);
  consensus::Membership founders{.format = setup_.format, .first_format = setup_.format - kBaseFormat};
  for (ServerId id{1}; id.value <= setup_.servers + setup_.spare_servers; ++id) {
    const ServerProcess& added = servers_.emplace_back(timeline, network_, id, setup_, watch_);
    // Agents are told of the spares too, as they must be before the last founder is removed.
    setup_.agent.servers.push_back({id, added.name()});
    const auto [role, site] = setup_.place_of(id);
    const bool is_early =
        role == consensus::Role::tiebreaker && setup_.format < consensus::kFormatOfTiebreakers;
    if (id.value <= setup_.servers && !is_early)
      founders.members.push_back({id, added.name(), has_vote(role), false, role, site});
  }
  for (const ServerProcess& from : servers_) {
    for (const ServerProcess& to : servers_) {
      if (setup_.place_of(from.id()).site != setup_.place_of(to.id()).site)
        network_.set_distance(from.name(), to.name(), setup_.between_sites);
    }
  }
  for (const consensus::Member& founder : founders.members) {
    server(founder.id).form(founders);
    server(founder.id).start();
  }
  while (agents_.size() < setup_.agents)
    agents_.emplace_back(timeline, network_, agents_.size(), setup_.agent, history_).start();
  while (clients_.size() < setup_.clients)
    add_client(clients_.size() % setup_.agents, setup_.sessions_per_client);
  admin_.start();
  if (setup_.has_subscriber) subscriber_.emplace(timeline, network_, history_, setup_).start();
}

World::~World() {
  for (Process& process : clients_) process.kill();
  for (Process* process : machines()) process->kill();
}

ServerProcess& World::server(ServerId id) {
  return dynamic_cast<ServerProcess&>(network_.listener(servers_.at(id.value - 1).name()));
}

ServerProcess& World::move_name(ServerId id) {
  ServerProcess& old = server(id);
  const auto other =
      std::ranges::find_if(servers_, [&](const auto& each) { return each.id() == id && &each != &old; });
  ServerProcess& next =
      other != servers_.end() ? *other : servers_.emplace_back(timeline_, network_, id, setup_, watch_);
  timeline_.trace("the name {} moves to another machine", old.name());
  next.replace(old);
  return next;
}

ServerProcess* World::leader() {
  ServerProcess* best = nullptr;
  for (ServerProcess& each : servers_) {
    if (each.leads() && (best == nullptr || each.raft().term() > best->raft().term())) best = &each;
  }
  return best;
}

ClientProcess& World::add_client(size_t agent, size_t actors) {
  ClientOptions options = setup_.client;
  options.agents = {agents_.at(agent).name()};
  if (setup_.clients_know_two_agents) options.agents.push_back(agents_[(agent + 1) % agents_.size()].name());
  ClientProcess& added = clients_.emplace_back(timeline_, network_, history_, clients_.size(), agents_[agent],
                                               options, setup_.workload, actors);
  added.start();
  return added;
}

std::vector<Process*> World::servers_at(const std::string& site) {
  std::vector<Process*> found;
  for (ServerProcess& each : servers_) {
    if (setup_.place_of(each.id()).site == site && (each.in_service() || each.running()))
      found.push_back(&each);
  }
  return found;
}

std::vector<Process*> World::machines() {
  std::vector<Process*> all{&admin_};
  for (Process& process : servers_) all.push_back(&process);
  for (Process& process : agents_) all.push_back(&process);
  if (subscriber_) all.push_back(&*subscriber_);
  return all;
}

void World::heal() {
  timeline_.trace("everything heals");
  network_.mend_all();
  network_.set_weather({.latency = setup_.weather.latency});
  setup_.hiccup_odds = 0;
  const auto revive = [](Process& process) {
    process.resume();
    process.start();
  };
  for (ServerProcess& each : servers_) {
    // No confirmation can keep the old package off a new machine or disk.
    if (watch_.was_confirmed() && each.has_new_folder() && !each.has_next_release()) {
      each.kill();
      each.install_release(kNextFormat);
    }
    each.stall_log({});
    each.stall_store({});
    each.slow_disk({});
    each.slow_syncs({});
    each.set_short_of_space(false);
    // A leader that it still answers has no cause to look for the other.
    if (&each != &server(each.id())) each.kill();
    if (each.in_service()) revive(each);
  }
  std::ranges::for_each(agents_, revive);
  std::ranges::for_each(clients_, revive);
}

std::string World::survey() {
  std::string text;
  for (ServerProcess& each : servers_) {
    if (!each.running()) continue;
    const consensus::Report report = each.raft().report(each.now());
    text += fmt::format("\n  {}: {} in term {}, log to {}, committed to {}, members", each.name(),
                        report.role, report.term.value, report.last_index.value, report.commit_index.value);
    for (const consensus::Member& member : each.raft().membership().everyone()) {
      text += fmt::format(" {}{}", member.id.value, each.raft().membership().is_voter(member.id) ? "" : "*");
    }
    text += ". " + report.advice;
  }
  return text;
}

void World::demand(const char* what, Duration limit, const std::function<bool()>& done) {
  const Time end = timeline_.now() + limit;
  while (timeline_.failure().empty() && !done()) {
    if (timeline_.now() >= end) {
      demand_proofs();  // A session whose write was lost is stuck, and that is the better explanation.
      timeline_.fail("no progress: {}{}", what, survey());
    }
    timeline_.run_for(kAuditPeriod);
  }
}

void World::demand_proofs() {
  for (const std::string& answer : {history_.unproven(), orders_.unproven()}) {
    if (!answer.empty()) timeline_.fail("{}", answer);
  }
}

void World::audit() {
  for (ClientProcess& client : clients_) std::ranges::for_each(client.actors(), &Actor::retire);
  demand("an action never ended", kRecovery, [this] {
    return std::ranges::all_of(clients_, [](ClientProcess& client) {
      return std::ranges::all_of(client.actors(), &Actor::retired);
    });
  });
  demand("an operator's order was never carried out", kRecovery, [this] { return admin_.idle(); });
  for (size_t agent = 0; agent < agents_.size(); ++agent) {
    if (history_.rights().limits(agents_[agent].name())) admin_.give({"rights_set", agent});
  }
  demand("the auditor never got its rights", kRecovery, [this] { return admin_.idle(); });
  demand("an operator's yes never took effect", kRecovery, [this] { return orders_.unproven().empty(); });
  demand("a grant that was told never reached the log", kRecovery,
         [this] { return history_.grants_settled(); });
  if (subscriber_) {
    demand("no news was fresh", kRecovery,
           [this, now = timeline_.now()] { return subscriber_->last_fresh() > now; });
    subscriber_->retire();
  }
  audit_tree();
  demand_proofs();  // The auditor's writes came after every answer.
  for (const Trace& trace : history_.traces()) {
    if (timeline_.failure().empty()) check_program(timeline_, history_, trace);
  }
  audit_replicas();
}

// A leak of one entry at a rare fault shows in no short run, and fills a table in months.
void World::audit_leftovers() {
  for (AgentProcess& agent : agents_) {
    timeline_.run_until([&] { return agent.leftover().empty(); }, kRecovery);
    if (!agent.leftover().empty()) timeline_.fail("{} never forgot {}", agent.name(), agent.leftover());
  }
  demand("the leader never forgot a write or a read", kRecovery, [this] {
    ServerProcess* leading = leader();
    if (leading == nullptr) return false;
    const server::LeaderTerm::Load load = leading->core().health(leading->now()).load;
    return load.held_requests == 0 && load.reads == 0 && load.agents <= agents_.size();
  });
}

void World::audit_tree() {
  Caller& auditor = add_client(0).open_caller();
  auto answers = std::make_shared<int>(0);
  const Callback count = [answers](const Result& result) { *answers += result.ok() ? 1 : 0; };
  auditor.execute(Lock{workload_roots()}, count);
  auditor.execute(Update(Increment{Key::of("Audits")}), count);
  auditor.read(Page{}, count);
  auditor.execute(CloseSession{}, count);
  demand("the locks never came free", kRecovery, [answers] { return *answers == 4; });
}

void World::audit_replicas() {
  const Index goal = watch_.committed();
  const auto all_reach = [this](Index index) {
    return std::ranges::all_of(watch_.membership().members, [&](const consensus::Member& member) {
      ServerProcess& replica = server(member.id);
      if (member.voter != has_vote(member.role) || member.is_new || member.is_suspended ||
          !replica.running() || !replica.raft().verified())
        return false;
      if (member.role == consensus::Role::tiebreaker)
        return replica.raft().membership() == watch_.membership();
      if (!member.has_store()) return replica.raft().commit_index() >= index;
      return replica.raft().store_health() == consensus::StoreHealth::sound &&
             replica.folder().store.bookmark().index >= index;
    });
  };
  demand("a member never caught up", kRecovery, [&] { return all_reach(goal); });

  const state::VerifyToken token{goal.value};
  admin_.give({"verify_mark", token.value});
  demand("the mark was never made", kRecovery, [this] { return admin_.idle(); });
  const Index marked = watch_.committed();
  demand("a member never reached the mark", kRecovery, [&] { return all_reach(marked); });
  if (!timeline_.failure().empty()) return;

  const std::string expected = history_.reference().take_digest_job(token)();
  for (const consensus::Member& member : watch_.membership().members) {
    if (!member.has_store()) {
      if (server(member.id).folder().store.bookmark().index)
        timeline_.fail("arbiter {} has a store", member.id.value);
      continue;
    }
    state::Machine& machine = server(member.id).machine();
    machine.check_invariants();
    // One that jumped over the mark by a snapshot has no digest.
    const auto digest = machine.take_digest_job(token);
    timeline_.tally(digest ? "digests compared" : "digests missed");
    if (digest && digest() != expected) timeline_.fail("server {} has diverged", member.id.value);
  }
}

}  // namespace larch::sim
