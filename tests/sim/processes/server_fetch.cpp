#include "sim/processes/server_process.h"

// How a simulated server gets what the leader's log no longer has.
namespace larch::sim {
namespace {

constexpr Duration kPatience = 300ms;

}  // namespace

ServerProcess& ServerProcess::server_at(ServerId id) {
  return dynamic_cast<ServerProcess&>(network().listener(fmt::format("server{}", id.value)));
}

// What AdminService asks of any source.
bool ServerProcess::gives_to(ServerProcess& taker) {
  return running() && network().reaches(*this, taker) && (raft_->verified() || raft_->is_leader()) &&
         raft_->leader();
}

void ServerProcess::fetch_snapshot(const consensus::FetchSnapshot& fetch) {
  if (applying_ && !folder_.store_is_flawed) return after(10ms, [this, fetch] { fetch_snapshot(fetch); });
  std::vector<ServerId> sources;
  ServerId with_store = fetch.from;
  if (ServerProcess& leader = server_at(fetch.from); leader.running()) {
    for (const consensus::Member& member : leader.raft_->membership().members) {
      if (member.id == id_ || member.id == fetch.from || !member.has_store()) continue;
      sources.push_back(member.id);
      ServerProcess& other = server_at(member.id);
      if (other.gives_to(*this) && other.raft_->store_health() == consensus::StoreHealth::sound &&
          other.applier_->position().index >= fetch.at_least)
        with_store = member.id;
    }
  }
  sources.push_back(fetch.from);
  const Task copy = [=, this] {
    fetch.ends_there ? core_->on_snapshot_failed(now()) : copy_store(with_store, fetch.at_least, false);
  };
  const consensus::SnapshotPosition& store = applier_->position();
  if (!store.index || folder_.store_is_flawed) return copy();
  core_->stop_applying();
  catch_up(std::make_shared<server::CatchUp>(now(), consensus::EntryId{store.index, store.term}, fetch,
                                             sources, kPatience),
           copy);
}

void ServerProcess::catch_up(const std::shared_ptr<server::CatchUp>& progress, const Task& copy) {
  after(work_time(setup_.weather.latency + setup_.store_time, store_stalled_until_), [=, this] {
    if (progress->source()) {
      take_piece_of_log(*progress, server_at(progress->source()));
      return catch_up(progress, copy);
    }
    if (progress->end() == server::CatchUp::End::copy) return copy();
    if (progress->end() == server::CatchUp::End::give_up) return core_->on_snapshot_failed(now());
    if (!applier_->flush()) return catch_up(progress, copy);
    timeline().tally("catch-ups from kept log");
    core_->on_caught_up(now(), applier_->resumed());
    raft_->set_store_flawed(folder_.store_is_flawed);
  });
}

void ServerProcess::take_piece_of_log(server::CatchUp& progress, ServerProcess& source) {
  const Index first = progress.position();
  const Index last = source.gives_to(*this) ? server::last_entry_to_give(*source.raft_) : Index{};
  if (last < first) return progress.on_silence(now());
  MemoryLog& log = source.folder_.log;
  if (setup_.kept_log_rots && random().one_in(30) && log.kept.erase(first + 1) > 0)
    timeline().tally("kept log found rotten");
  std::vector<consensus::Entry> piece =
      log.read_with_kept(first, std::min(last, first + 1 + random().below(60)));
  const bool has_more = !piece.empty() && piece.back().index < last;
  const std::vector<consensus::Entry> entries = progress.on_entries(now(), std::move(piece), has_more);
  if (entries.empty()) return;
  for (const consensus::Entry& entry : entries) watch_.on_committed(id_, entry);
  applier_->apply(entries);
  keep_roster();
}

}  // namespace larch::sim
