#include "sim/scenarios/real_parting.h"

#include "feed/kept/files.h"
#include "recovery/lost_writes/lost_writes.h"
#include "unit/storage/scratch.h"

namespace larch::sim {
namespace {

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

storage::DataFolder open_in(const storage::Scratch& scratch, const ServerProcess& server) {
  return storage::DataFolder(scratch / "data", {"simulated", server.id()},
                             {.witness_folder = scratch.path(), .log = {.segment_bytes = 1 << 20}});
}

std::string list_in(const storage::DataFolder& real, const consensus::Parting& parting) {
  const storage::Path list = real.lost_writes_file(parting.term());
  return exists(list) ? read_file(list) : "";
}

}  // namespace

std::string list_on_a_real_disk(ServerProcess& server, const consensus::Tail& tail) {
  const storage::Scratch scratch;
  {
    Folder copy = server.folder();
    storage::DataFolder real = open_in(scratch, server);
    copy_to(real, copy);
  }
  storage::DataFolder real = open_in(scratch, server);
  recovery::list_tail(real, tail);
  return list_in(real, tail.parting);
}

std::string part_on_a_real_disk(ServerProcess& server, const consensus::Parting& parting) {
  Folder& folder = server.folder();
  const storage::Scratch scratch;
  {
    storage::DataFolder real = open_in(scratch, server);
    copy_to(real, folder);
    if (folder.listed) real.note_listed(*folder.listed);
    real.note_parting(parting);
  }
  storage::DataFolder real = open_in(scratch, server);
  LARCH_CHECK(real.has_lost_store() || real.recovered().store.index == folder.store.bookmark().index);
  recovery::give_up_lost_writes(real);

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
  return list_in(real, parting);
}

}  // namespace larch::sim
