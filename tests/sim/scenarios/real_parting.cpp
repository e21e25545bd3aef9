#include "sim/scenarios/real_parting.h"

#include "feed/kept/files.h"
#include "replica/lost_writes.h"
#include "unit/storage/scratch.h"

namespace larch::sim {
namespace {

// The leader's disk, as it is.
class LeadersHistory : public replica::NewHistory {
 public:
  LeadersHistory(ServerProcess& leader, bool has_dropped_log)
      : leader_(leader), has_dropped_log_(has_dropped_log) {}

  std::vector<consensus::Entry> read_from(Index first) override {
    if (has_dropped_log_) return {};
    return leader_.folder().log.read_with_kept(first, first + 20);
  }
  std::optional<state::LastCalls> last_calls(Index entry) override {
    if (!leader_.running() || leader_.folder().store.bookmark().index < entry) throw replica::OutOfReach();
    const auto calls = leader_.machine().last_calls(entry);
    return calls ? std::optional(*calls) : std::nullopt;
  }

 private:
  ServerProcess& leader_;
  const bool has_dropped_log_;
};

void copy_to(storage::DataFolder& real, Folder& folder) {
  state::Changes all{.bookmark = folder.store.bookmark()};
  const auto cursor = folder.store.cursor({"", "\xff"});
  for (bool has_more = cursor->seek(""); has_more; has_more = cursor->next())
    all.nodes.emplace(cursor->key(), cursor->value());
  if (all.bookmark.index) real.store()->write(all);

  // The kept log goes too, as if it had not been dropped yet.
  MemoryLog& log = folder.log;
  while (all.bookmark.index && log.kept.contains(log.start.index) && log.kept.contains(log.start.index - 1)) {
    log.entries.push_front(log.kept.at(log.start.index));
    log.start = log.kept.at(log.start.index - 1).id();
  }
  consensus::WriteBatch batch{.hard_state = log.hard_state,
                              .deposits = log.deposits,
                              .restart_after = log.start,
                              .entries = {log.entries.begin(), log.entries.end()}};
  if (folder.roster) batch.roster = {*folder.roster};
  real.write_log(std::array{batch});

  feed::Files files(real.changes_folder());
  for (Index next; const auto& [first, changes] : folder.changes) {
    if (first != next) files.begin_after({first - 1});
    changes.for_each_piece([&](const feed::Piece& piece) { files.add(piece); });
    files.write();
    next = changes.last + 1;
  }
}

}  // namespace

std::string part_on_a_real_disk(World& world, ServerProcess& server, const consensus::Parting& parting,
                                bool leader_has_dropped_log) {
  Folder& folder = server.folder();
  const storage::Scratch scratch;
  const auto open = [&] {
    return storage::DataFolder(scratch / "data", {"simulated", server.id()},
                               {.witness_folder = scratch.path(), .log = {.segment_bytes = 1 << 20}});
  };
  {
    storage::DataFolder real = open();
    copy_to(real, folder);
    if (folder.listed) real.note_listed(*folder.listed);
    real.note_parting(parting);
  }
  storage::DataFolder real = open();
  LARCH_CHECK(real.has_lost_store() || real.recovered().store.index == folder.store.bookmark().index);
  LeadersHistory theirs(world.server(parting.leader), leader_has_dropped_log);
  replica::give_up_lost_writes(real, theirs);

  const consensus::Recovered& left = real.recovered();
  const std::vector<consensus::Entry> entries = real.log().read(left.start.index + 1, left.last());
  folder.log.hard_state = left.hard_state;
  folder.log.deposits = left.deposits;
  folder.log.start = left.start;
  folder.log.entries.assign(entries.begin(), entries.end());
  folder.listed = real.listed();
  if (!exists(scratch / "data/roster")) folder.roster.reset();
  if (real.tries_of(parting) > 0) {
    folder.store = {};
    folder.log.kept.clear();
    folder.changes.clear();
  }
  const storage::Path list = real.lost_writes_file(parting.term());
  return exists(list) ? read_file(list) : "";
}

}  // namespace larch::sim
