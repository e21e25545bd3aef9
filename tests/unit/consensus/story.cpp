#include "unit/consensus/story.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"

namespace larch::consensus {

Story::Story(uint64_t count, const Options& options) : options_(options) {
  Membership founders;
  for (uint64_t id = 1; id <= count; ++id) founders.members.push_back({{id}, "host" + std::to_string(id)});
  for (uint64_t id = 1; id <= count; ++id) {
    server(id).writes.push_back(formation(founders));
    finish_write(id);
    start(id);
  }
  drop = [](const Message& message) {
    return std::holds_alternative<VoteRequest>(message.body) && message.from.value != 1;
  };
  LARCH_CHECK(run_until([&] { return leader() == 1; }));
  heal();
  run(100ms);
}

uint64_t Story::leader() {
  uint64_t best = 0;
  for (const auto& [id, server] : servers_) {
    if (server.raft && server.raft->is_leader() && (best == 0 || server.raft->term() > raft(best).term()))
      best = id;
  }
  return best;
}

void Story::start(uint64_t id) {
  Server& starting = server(id);
  Recovered disk = starting.folder.log.recover();
  disk.store = starting.folder.position;
  disk.witness = starting.witness;
  disk.forcing = starting.forcing;
  starting.raft = std::make_unique<Raft>(ServerId{id}, options_, disk, ++starts_, now_);
}

void Story::kill(uint64_t id) {
  server(id).raft.reset();
  server(id).writes.clear();
  server(id).fetch.reset();
}

void Story::restart(uint64_t id) {
  kill(id);
  start(id);
}

void Story::reboot(uint64_t id, std::optional<Folder> folder) {
  server(id).witness.reset();
  server(id).forcing = {};
  if (folder) server(id).folder = std::move(*folder);
  restart(id);
}

void Story::isolate(const std::set<uint64_t>& side) {
  drop = [side](const Message& message) {
    return side.contains(message.from.value) != side.contains(message.to.value);
  };
}

void Story::finish_write(uint64_t id) {
  Server& writer = server(id);
  const WriteBatch batch = std::move(writer.writes.front());
  writer.writes.pop_front();
  writer.folder.log.write(batch);
  writer.forcing = batch.forcing;
  if (batch.witness) writer.witness = batch.witness;
  if (writer.raft) writer.raft->on_written(now_, batch.sequence);
}

void Story::copy_store(Server& server) {
  if (!server.fetch || !server.copy || server.copying_stalled) return;
  server.fetch.reset();
  if (server.raft->stop_delivery() > server.copy->position.index)
    return server.raft->on_snapshot_failed(now_);
  server.folder.position = server.copy->position;
  server.folder.applied = server.copy->applied;
  ++server.snapshots;
  server.raft->on_snapshot_installed(server.folder.position);
}

void Story::serve(Server& server) {
  copy_store(server);
  for (const Entry& entry : server.raft->take_committed(options_.append_bytes)) {
    LARCH_CHECK(entry.index == server.folder.position.index + 1);
    server.folder.position = server.raft->position_at(entry.index);
    if (!entry.payload.empty()) server.folder.applied.emplace_back(entry.payload.view());
  }
  server.raft->on_store_durable(server.folder.position.index);

  Effects effects = server.raft->poll(now_);
  if (effects.contradicted) server.contradicted = true;
  if (effects.parting) server.parting = effects.parting;
  if (effects.write) server.writes.push_back(*effects.write);
  for (const Message& message : effects.messages) {
    if (server.raft->address_of(message.to).empty() || (drop && drop(message))) continue;
    in_flight.push_back(codec::decode<Message>(codec::encode(message)));
  }
  for (const Load& load : effects.loads) {
    ++server.loads;
    server.raft->on_loaded(load.tag, server.folder.log.read(load));
  }
  if (effects.fetch) {
    server.fetch = effects.fetch;
    server.copy = servers_[effects.fetch->from.value].folder;
  }
}

void Story::step() {
  now_ += 1ms;
  for (Message& message : std::exchange(in_flight, {})) {
    if (const auto& receiver = server(message.to.value).raft) receiver->on_message(now_, std::move(message));
  }
  for (auto& [id, server] : servers_) {
    while (!server.disk_stalled && !server.writes.empty()) finish_write(id);
    if (server.raft) serve(server);
  }
}

void Story::run(Duration span) {
  run_until([] { return false; }, span);
}

bool Story::run_until(const std::function<bool()>& done, Duration limit) {
  for (const Instant end = now_ + limit; now_ < end && !done();) step();
  return done();
}

bool Story::write(uint64_t id, const std::string& text) {
  if (id == 0 || !raft(id).can_propose()) return false;
  raft(id).propose(Payload(text));
  return run_until([&] { return has(id, text); }, 1s);
}

bool Story::has(uint64_t id, const std::string& text) {
  return std::ranges::count(server(id).folder.applied, text) == 1;
}

}  // namespace larch::consensus
