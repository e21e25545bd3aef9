#include "sim/faults.h"

#include <algorithm>
#include <span>

namespace larch::sim {

Faults::Faults(World& world)
    : world_(world),
      timeline_(world.timeline()),
      random_(timeline_.random()),
      gap_(random_.spread(300ms, 3s)),
      longest_outage_(random_.one_of<Duration>({300ms, 1500ms, 5s})) {
  const std::vector<Kind> kinds = {{"server crashes", &Faults::crash_server},
                                   {"crashes of all servers", &Faults::crash_all_servers},
                                   {"server pauses", &Faults::pause_server},
                                   {"isolated servers", &Faults::isolate_server},
                                   {"lost disks beside lagging followers", &Faults::leave_the_ignorant},
                                   {"cut links between servers", &Faults::cut_server_link},
                                   {"runs of toppled leaders", &Faults::topple_leaders},
                                   {"quick restarts of all followers", &Faults::restart_followers},
                                   {"reset connections", &Faults::reset_connections},
                                   {"stalled logs", &Faults::stall_log},
                                   {"stalled stores", &Faults::stall_store},
                                   {"full disks", &Faults::fill_disks},
                                   {"old, empty or damaged disks", &Faults::swap_disk},
                                   {"damaged stores", &Faults::damage_stores},
                                   {"names moved, with the old process left running", &Faults::move_name},
                                   {"transfers", &Faults::transfer},
                                   {"transfers that time out", &Faults::spoil_transfer},
                                   {"membership changes", &Faults::change_members},
                                   {"changes of roles and sites", &Faults::rearrange},
                                   {"changes of release", &Faults::change_releases},
                                   {"changes of rights", &Faults::change_rights},
                                   {"lost sites", &Faults::lose_site},
                                   {"split sites", &Faults::split_sites},
                                   {"reboots beside dead servers", &Faults::reboot_beside_the_dead},
                                   {"agent or client crashes", &Faults::crash_application, true},
                                   {"agent or client pauses", &Faults::pause_application, true},
                                   {"thin links", &Faults::thin_links},
                                   {"distant links", &Faults::lengthen_links},
                                   {"bad ports", &Faults::spoil_port},
                                   {"cut agents", &Faults::cut_agent, true},
                                   {"stranded leaders", &Faults::strand_leader, true},
                                   {"partitions", &Faults::partition, true},
                                   {"sessions ended by order", &Faults::end_session, true}};
  while (mix_.empty()) {
    for (const Kind& kind : kinds) {
      if (random_.one_in(4)) mix_.push_back(kind);
    }
  }
  spares_sessions_ = std::ranges::none_of(mix_, &Kind::can_end_sessions);
  if (random_.one_in(world.setup().workload.hot_locks > 0 ? 2 : 8)) {
    spares_sessions_ = spares_sessions_ && random_.one_in(3);
    world.log().after_early_grants([this, active = active_, odds = random_.one_of({1, 4, 16})](ServerId id) {
      if (*active && random_.one_in(odds)) ambush(world_.server(id));
    });
  }
  if (random_.one_in(3)) {
    world.log().after_receipts([this, active = active_, odds = random_.one_of({2, 8, 32})](ServerId id) {
      if (*active && random_.one_in(odds)) later(0s, [this, id] { ambush_escrow(world_.server(id)); });
    });
  }
  later(random_.between(0s, 1s), [this] { keep_striking(); });
  // The first moments of a term are where Raft is subtlest.
  world.log().on_new_term([this, active = active_, strikes_then = random_.one_in(3)] {
    if (!*active) return;
    if (strikes_then && random_.one_in(2)) later(random_.spread(10us, 50ms), [this] { strike(); });
    const Duration round = 3 * world_.setup().weather.latency + world_.setup().sync_time;
    if (leaders_to_topple_ > 0)
      later(random_.one_in(2) ? 0s : random_.between(0s, 4 * round), [this] { topple(); });
  });
}

void Faults::later(Duration delay, const Task& task) {
  timeline_.after(delay, [active = active_, task] {
    if (*active) task();
  });
}

void Faults::strike() {
  ServerProcess& remembered = some_server();
  old_folders_[remembered.id()].push_back(remembered.folder());

  const Kind& kind = random_.one_of(mix_);
  timeline_.trace("FAULT: {}", kind.name);
  timeline_.tally(fmt::format("faults: {}", kind.name));
  (this->*kind.strike)();
}

void Faults::keep_striking() {
  strike();
  // Faults come in bursts, so that some land in the recovery from others.
  later(random_.one_in(3) ? random_.spread(100us, 400ms) : random_.between(0s, 2 * gap_),
        [this] { keep_striking(); });
}

Duration Faults::outage() {
  return random_.one_in(4) ? random_.spread(1ms, longest_outage_) : random_.between(1ms, longest_outage_);
}

ServerProcess& Faults::some_server() {
  if (ServerProcess* leader = world_.leader(); leader != nullptr && random_.one_in(3)) return *leader;
  for (;;) {
    ServerProcess& server = world_.servers()[random_.below(world_.servers().size())];
    if (server.in_service()) return server;
  }
}

Process& Faults::some_application() {
  if (random_.one_in(2)) return world_.agents()[random_.below(world_.agents().size())];
  return world_.clients()[random_.below(world_.clients().size())];
}

void Faults::take_down(Process& process) {
  random_.one_in(3) ? process.cut_power() : process.kill();
  later(outage(), [&process] { process.start(); });
}

void Faults::freeze(Process& process, Duration span) {
  process.pause();
  later(span, [&process] { process.resume(); });
}

void Faults::sever(const std::vector<Process*>& from, const std::vector<Process*>& to, bool both_ways,
                   Duration span) {
  const auto cut = [&](Process* sender, Process* receiver) {
    timeline_.trace("{} can't reach {} for {} ms", sender->name(), receiver->name(), span / 1ms);
    world_.network().cut(*sender, *receiver);
    later(span, [this, sender, receiver] { world_.network().mend(*sender, *receiver); });
  };
  const bool reversed = random_.one_in(2);
  for (Process* one : from) {
    for (Process* other : to) {
      if (both_ways || !reversed) cut(one, other);
      if (both_ways || reversed) cut(other, one);
    }
  }
}

std::vector<Process*> Faults::servers_but(const Process& process) {
  std::vector<Process*> others;
  for (ServerProcess& server : world_.servers()) {
    if (&server != &process && (server.in_service() || server.running())) others.push_back(&server);
  }
  return others;
}

void Faults::crash_all_servers() {
  const bool power = random_.one_in(2);
  for (ServerProcess& server : world_.servers()) {
    if (!server.running()) continue;
    power ? server.cut_power() : server.kill();
    later(outage(), [&server] { server.start(); });
  }
}

// Often for about a lease, where a session's fate is closest.
void Faults::pause_application() {
  freeze(some_application(), random_.one_in(3) ? random_.between(8s, 12s) : outage());
}

void Faults::isolate_server() {
  ServerProcess& server = some_server();
  sever({&server}, servers_but(server), !random_.one_in(3), outage());
}

// One agent stays with it. If it is frozen too, it wakes with old replies waiting, and so stays in office.
void Faults::strand_leader() {
  ServerProcess* leader = world_.leader();
  if (leader == nullptr) return;
  const Duration frozen = random_.one_in(4) ? 0ms : random_.between(400ms, 900ms);
  freeze(*leader, frozen);
  later(random_.spread(100us, 20ms), [this, leader, frozen] {
    sever({leader, &world_.agents().front()}, servers_but(*leader), true, frozen + 500ms + outage());
  });
}

// A follower lags. Then another loses its disk and the leader dies, which leaves those two to vote.
void Faults::leave_the_ignorant() {
  ServerProcess& lagging = some_server();
  const Duration lag = outage();
  sever({&lagging}, servers_but(lagging), true, lag);
  later(lag, [this] {
    ServerProcess* leader = world_.leader();
    swap_disk();
    if (leader != nullptr) take_down(*leader);
  });
}

// Each leader gets only some of its log out, so the servers end up with many different logs.
void Faults::topple_leaders() {
  leaders_to_topple_ = random_.between(3, 8);
  topple();
}

void Faults::topple() {
  ServerProcess* leader = world_.leader();
  if (leader == nullptr) return;
  --leaders_to_topple_;
  const Duration span = random_.between(350ms, 700ms);
  sever({leader}, servers_but(*leader), true, span);
  later(random_.between(0s, span), [leader] { leader->kill(); });
  later(span, [leader] { leader->start(); });
}

// The leader has just told a waiter that it has a lock, and the unlock may never commit. Clients are held up
// too, since the old holder would else repeat its unlock at once.
void Faults::ambush(ServerProcess& leader) {
  timeline_.trace("FAULT: ambush");
  timeline_.tally("faults: leaders lost after an early grant");
  const Duration span = random_.between(400ms, 1500ms);
  const Task cut = [this, &leader, span] { sever({&leader}, servers_but(leader), true, span); };
  random_.one_in(3) ? later(random_.spread(10us, 20ms), cut) : cut();
  if (random_.one_in(2)) later(random_.spread(10us, span), [this, &leader] { take_down(leader); });
  if (random_.one_in(6)) leaders_to_topple_ = random_.between(1, 3);
  if (spares_sessions_) return;
  for (ClientProcess& client : world_.clients()) {
    later(random_.spread(100us, 200ms), [this, &client, span] {
      if (random_.one_in(12)) return take_down(client);
      if (random_.one_in(3)) freeze(client, random_.one_in(6) ? random_.between(8s, 12s) : span + outage());
    });
  }
}

// The leader goes on giving receipts to agents, while its followers get none of its entries. Then a keeper
// may lose what it hasn't synced, or its whole disk.
void Faults::ambush_escrow(ServerProcess& leader) {
  if (timeline_.now() < ambush_ends_) return;
  timeline_.trace("FAULT: ambush of the escrow");
  timeline_.tally("faults: leaders lost after a receipt");
  const Duration span = random_.between(400ms, 1500ms);
  ambush_ends_ = timeline_.now() + span;
  sever({&leader}, servers_but(leader), true, span);
  if (random_.one_in(2)) scramble_deposits(leader, span);
  if (!spares_sessions_ && random_.one_in(3)) {
    // One agent keeps its cache with the old leader, which hears nothing of what the others deposit.
    for (AgentProcess& agent : world_.agents()) {
      const bool stays = &agent == &world_.agents().front();
      sever({&agent}, stays ? servers_but(leader) : std::vector<Process*>{&leader}, true, span);
    }
    return;
  }
  if (random_.one_in(2)) later(random_.spread(1ms, span), [this, &leader] { take_down(leader); });
  if (random_.one_in(3)) later(random_.spread(1ms, span), [this] { crash_server(); });
  if (random_.one_in(4)) later(random_.spread(1ms, span), [this] { swap_disk(); });
  if (random_.one_in(6)) leaders_to_topple_ = random_.between(1, 3);
}

// Every session makes calls at once. Some agents reach only the keepers or only the leader, and so their
// orders differ.
void Faults::scramble_deposits(ServerProcess& leader, Duration span) {
  for (ClientProcess& client : world_.clients()) {
    for (Actor& actor : client.actors()) actor.hurry(100ms);
  }
  if (spares_sessions_) return;
  for (AgentProcess& agent : world_.agents()) {
    if (random_.one_in(2))
      sever({&agent}, random_.one_in(4) ? servers_but(leader) : std::vector<Process*>{&leader}, true, span);
  }
}

// One follower is cut off and stands. The rest, whose logs are kept from outgrowing its log, restart during
// the lease that they promised.
void Faults::restart_followers() {
  ServerProcess* leader = world_.leader();
  if (leader == nullptr) return;
  Process* candidate = random_.one_of(servers_but(*leader));
  const Duration lead = random_.between(0s, 500ms);
  sever({leader}, {candidate}, true, 1s);
  for (ServerProcess& follower : world_.servers()) {
    if (&follower == leader || &follower == candidate || !follower.running()) continue;
    follower.stall_log(lead);
    later(lead, [this, leader, &follower] {
      sever({leader}, {&follower}, true, 1s);
      follower.kill();
    });
    later(lead + random_.spread(1ms, 20ms), [&follower] { follower.start(); });
  }
}

void Faults::cut_server_link() {
  ServerProcess& server = some_server();
  sever({&server}, {random_.one_of(servers_but(server))}, random_.one_in(2), 2 * outage());
}

// Those with every server, or with one.
void Faults::spoil_links(Process& process, const Shape& shape) {
  std::vector<Process*> servers = servers_but(process);
  if (random_.one_in(4)) servers = {random_.one_of(servers)};
  const auto give = [this, &process, servers](const Shape& given) {
    for (Process* server : servers) {
      world_.network().shape(process, *server, given);
      world_.network().shape(*server, process, given);
    }
  };
  timeline_.trace("{} gets {} bit/s and {} ms", process.name(), shape.bits_per_second, shape.delay / 1ms);
  give(shape);
  later(2 * outage(), [give] { give({}); });
}

// The workload's messages are small, so these are as thin for them as a few Mbit/s are for large ones.
void Faults::thin_links() {
  Process& agent = world_.agents()[random_.below(world_.agents().size())];
  spoil_links(random_.one_in(2) ? agent : some_server(),
              {random_.one_of<uint64_t>({200'000, 500'000, 2'000'000})});
}

void Faults::lengthen_links() {
  Process& agent = world_.agents()[random_.below(world_.agents().size())];
  spoil_links(random_.one_in(2) ? agent : some_server(), {.delay = random_.between(20ms, 250ms)});
}

// It loses some packets, or all large ones.
void Faults::spoil_port() {
  Process& server = some_server();
  const auto give = [this, &server](const Shape& given) {
    for (Process* other : world_.machines()) {
      world_.network().shape(server, *other, given);
      world_.network().shape(*other, server, given);
    }
  };
  timeline_.trace("the port of {} goes bad", server.name());
  give(random_.one_in(2) ? Shape{.loss_odds = random_.one_of<uint64_t>({5, 10, 50})}
                         : Shape{.largest_frame = 300});
  later(2 * outage(), [give] { give({}); });
}

void Faults::cut_agent() {
  Process& agent = world_.agents()[random_.below(world_.agents().size())];
  sever({&agent}, random_.one_in(2) ? servers_but(agent) : std::vector<Process*>{&some_server()},
        random_.one_in(2), random_.one_in(4) ? random_.between(8s, 12s) : outage());
}

void Faults::partition() {
  std::vector<Process*> left;
  std::vector<Process*> right;
  for (Process* machine : world_.machines()) (random_.one_in(2) ? left : right).push_back(machine);
  sever(left, right, !random_.one_in(4), outage());
}

void Faults::reset_connections() {
  for (int64_t count = random_.between(1, 8); count > 0; --count) world_.network().reset_one();
}

void Faults::fill_disks() {
  for (ServerProcess& server : world_.servers()) {
    if (random_.one_in(4)) continue;
    server.set_short_of_space(true);
    later(outage(), [&server] { server.set_short_of_space(false); });
  }
}

bool Faults::changes_votes() const {
  return std::ranges::any_of(mix_, [](const Kind& kind) {
    return kind.strike == &Faults::change_members || kind.strike == &Faults::rearrange;
  });
}

bool Faults::may_spoil_disk_of(const ServerProcess& server) {
  const Setup& setup = world_.setup();
  const auto founders = std::span(setup.places).first(std::min(setup.servers, setup.places.size()));
  const auto replicas = std::ranges::count(founders, consensus::Role::replica, &consensus::Place::role);
  const int64_t votes = static_cast<int64_t>(setup.servers) - replicas -
                        std::ranges::count(founders, consensus::Role::tiebreaker, &consensus::Place::role);
  // Beside a full arbiter, a leader makes silent voters replicas by itself.
  const bool has_lost_votes = std::ranges::count(world_.log().membership().members, consensus::Role::replica,
                                                 &consensus::Member::role) > replicas;
  const int64_t tolerated = changes_votes() || has_lost_votes ? 1 : votes / 2;
  // An arbiter that has lost its disk has only the end of the log again, which a store must reach.
  if (std::ranges::count(founders, consensus::Role::arbiter, &consensus::Place::role) > 0 &&
      !has_heir(server))
    return false;
  return std::ranges::count_if(world_.servers(), [&](ServerProcess& other) {
           return other.id() != server.id() && &other == &world_.server(other.id()) && other.owes_data();
         }) < tolerated;
}

// A server hangs, and is started on another machine. The first wakes, with its connections. Then the servers
// may split so that each process has a side.
void Faults::move_name() {
  ServerProcess& old = world_.server(some_server().id());
  if (!old.in_service() || !may_spoil_disk_of(old)) return;
  const Duration hang = random_.one_in(4) ? outage() : random_.between(2s, 3s);
  freeze(old, hang);
  ServerProcess& next = world_.move_name(old.id());
  next.start();
  later(hang + random_.between(0s, 1s), [this, &old, &next] {
    ServerProcess* leader = world_.leader();
    if (leader == nullptr || leader == &old || random_.one_in(3)) return;
    std::vector<Process*> rest = servers_but(*leader);
    std::erase(rest, &next);
    sever({leader, &next}, rest, true, 1s + outage());
  });
}

void Faults::swap_disk() {
  ServerProcess& server = some_server();
  if (!may_spoil_disk_of(server)) return;
  take_down(server);
  const std::vector<Folder>& old = old_folders_[server.id()];
  Folder folder = server.folder();
  switch (random_.below(5)) {
    case 0:
      folder = {};
      break;
    case 1:
      folder.log.entries.resize(random_.below(folder.log.entries.size() + 1));
      folder.damaged = true;
      break;
    case 2:
      folder.store = {};
      break;
    default:
      if (!old.empty()) folder = random_.one_of(old);
  }
  server.swap_folder(folder);
}

bool Faults::has_heir_to_store_of(const ServerProcess& server) {
  return changes_votes() ? may_spoil_disk_of(server) : has_heir(server);
}

// Another voter has a sound store, and the others' logs reach back to its log.
bool Faults::has_heir(const ServerProcess& server) {
  return std::ranges::any_of(world_.servers(), [&](ServerProcess& heir) {
    const MemoryLog& log = heir.folder().log;
    const auto reaches_back = [&](ServerProcess& other) {
      const consensus::EntryId start = other.folder().log.start;
      const std::vector<consensus::Entry> same = log.read({{}, start.index, start.index});
      return !other.folder().store_is_flawed &&
             (start.index <= log.start.index || (!same.empty() && same.front().id() == start));
    };
    const consensus::Member* member = world_.log().membership().find(heir.id());
    return member != nullptr && member->role == consensus::Role::voter && member->is_seated() &&
           heir.id() != server.id() && heir.in_service() && !heir.owes_data() &&
           std::ranges::all_of(world_.servers(), reaches_back);
  });
}

// Their logs stay sound, so this may strike a majority.
void Faults::damage_stores() {
  ServerProcess& checked = some_server();
  if (random_.one_in(3) && may_spoil_disk_of(checked)) return checked.find_flaw();
  for (uint64_t count = random_.between(1, 4); count > 0; --count) {
    ServerProcess& server = some_server();
    take_down(server);
    if (!has_heir_to_store_of(server)) continue;
    server.folder().store = {};
    server.folder().store_is_flawed = false;
  }
}

void Faults::order(const std::string& verb, uint64_t id, Duration patience) {
  if (!world_.admin().idle()) return;
  world_.admin().give({verb, id, timeline_.now() + patience});
}

void Faults::transfer() { order("transfer", random_.one_in(3) ? 0 : some_server().id().value, 1s); }

// The target stops hearing the leader just as the transfer begins, so it times out. An order arrives
// meanwhile.
void Faults::spoil_transfer() {
  ServerProcess* leader = world_.leader();
  ServerProcess& target = some_server();
  if (leader == nullptr || leader == &target) return;
  sever({leader}, {&target}, true, 2s);
  leader->post([leader, id = target.id()] { leader->core().transfer_leadership(leader->now(), id); });
  later(random_.between(0s, 300ms),
        [this] { spares_sessions_ ? order("verify_mark", random_.next(), 2s) : end_session(); });
}

void Faults::end_session() {
  const std::vector<state::OpenSession> open = world_.history().reference().open_sessions();
  if (!open.empty()) order("session_end", random_.one_of(open).id.value, 1s);
}

void Faults::change_members() {
  if (!world_.admin().idle()) return;
  const ServerId id{1 + random_.below(world_.setup().servers + world_.setup().spare_servers)};
  ServerProcess& server = world_.server(id);
  if (!server.in_service()) {
    server.set_in_service(true);
    server.start();
    return world_.admin().give({"member_add", server.id().value});
  }
  // Half of the removed servers are left running, where they may disturb the rest.
  world_.admin().give(
      {"member_remove", server.id().value, Time::max(), [&world = world_, id, stop = random_.one_in(2)] {
         world.server(id).set_in_service(false);
         if (stop) world.server(id).kill();
       }});
}

}  // namespace larch::sim
