#include "replica/lost_writes.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "admin/times.h"
#include "base/log.h"
#include "replica/log/change_archive.h"
#include "replica/log/history.h"
#include "server/applier.h"
#include "server/escrow/escrow_keeper.h"

namespace larch::replica {
namespace fs = std::filesystem;
namespace {

constexpr size_t kPieceBytes = 1 << 20;

class List {
 public:
  explicit List(const storage::Path& path) : path_(path), file_(path, O_WRONLY | O_CREAT | O_TRUNC) {}
  // Unless it has been renamed, it is of no use, and may have filled the disk.
  ~List() {
    std::error_code ignored;
    fs::remove(path_, ignored);
  }

  // A transaction has one heading.
  void add(const feed::Piece& piece) {
    for_each_change(piece, Key(), [&](const Change& change) {
      if (const feed::Place end = piece.through.place.end_of_transaction();
          std::exchange(transaction_, end) != end) {
        const wire::Owner& owner = change.owner;
        put(fmt::format("\n; {} entry {}, session {}: user {}, program {}, process {} on {}",
                        admin::format_time(change.when.time), change.entry.value, change.session.value,
                        format_literal(owner.user), format_literal(owner.program), owner.process,
                        format_literal(owner.machine)));
      }
      put(change.what);
      ++writes_;
    });
  }
  void add_gap(Index after, Index through) {
    put(
        fmt::format("\n; INCOMPLETE: this server can't tell what entries {} to {} wrote. See the other "
                    "servers' lists, or the archive's history.",
                    after.value + 1, through.value));
    has_gap_ = true;
  }
  void put(const std::string& line) {
    unwritten_.append(line).push_back('\n');
    if (unwritten_.size() >= kPieceBytes) write();
  }
  void finish() {
    put(fmt::format("\n; {} lost writes{}", writes_, has_gap_ ? ", but the list is INCOMPLETE" : ""));
    write();
    file_.sync();
  }
  bool is_empty() const { return writes_ == 0 && !has_gap_; }

 private:
  void write() { file_.write(file_.size(), std::exchange(unwritten_, {})); }

  const storage::Path path_;
  storage::File file_;
  std::string unwritten_;
  feed::Place transaction_;
  uint64_t writes_ = 0;
  bool has_gap_ = false;
};

// A store can't be taken back, but its server has kept what each entry changed.
void list_stored(const storage::DataFolder& folder, Index after, Index through, List& list) {
  const feed::Files files(folder.changes_folder());
  for (feed::Place reached{after}; reached < feed::Place{through};) {
    reached = search_changes(files, reached, {through}, {Key()},
                             [&](const feed::Piece& piece) { list.add(piece); });
    if (reached == feed::Place{through}) return;
    const std::optional<feed::Segment> resumed = files.first_from({reached.entry + 1, 0, 0});
    const Index last = resumed ? std::min(resumed->after.entry, through) : through;
    list.add_gap(reached == feed::Place{reached.entry} ? reached.entry : reached.entry - 1, last);
    reached = {last};
  }
}

// On a checkpoint, since the store itself may yet be spared a copy.
void list_unstored(storage::DataFolder& folder, const consensus::Parting& parting, Index last, List& list) {
  const storage::Path scratch = folder.checkpoints_folder() / "lost";
  storage::make_folder(folder.checkpoints_folder());
  folder.store()->checkpoint(scratch);
  storage::RocksStore store(scratch, {});
  store.delete_when_closed();
  state::Machine machine(store);
  const server::Options options;
  server::Applier applier(store, machine, options);
  machine.record_changes([&](feed::Batch&& batch) {
    if (batch.last <= parting.kept) return;
    batch.for_each_piece([&](const feed::Piece& piece) {
      if (piece.through.place.entry > parting.kept) list.add(piece);
    });
  });
  while (applier.position().index < last)
    applier.apply(folder.log().read(applier.position().index + 1, last, kPieceBytes));
  const std::vector<consensus::Deposit>& deposits = folder.recovered().deposits.kept;
  if (!parting.loses_deposits || deposits.empty()) return;
  // As the old site's next leader would have.
  applier.apply({{applier.position().index + 1, applier.position().term + 1,
                  server::recovery_of_deposits({}).join(deposits)}});
}

void write_list(storage::DataFolder& folder, const consensus::Parting& parting, const storage::Path& path) {
  const storage::Path unfinished = storage::Path(path).replace_extension("unfinished");
  List list(unfinished);
  list.put(fmt::format("; What server {} had, and the promotion that began epoch {} lost. Oldest first.",
                       folder.server().value, parting.epoch));
  list.put("; The last few may never have been acknowledged.");
  if (!parting.is_exact) list.put("; The first few may have survived, so look before you enter them again.");
  const consensus::Recovered& disk = folder.recovered();
  const Index last = disk.start.index + disk.entries.size();
  list_stored(folder, parting.kept, folder.has_lost_store() ? last : disk.store.index, list);
  if (!folder.has_lost_store()) list_unstored(folder, parting, last, list);
  list.finish();
  if (list.is_empty()) return;
  storage::rename_durably(unfinished, path);
  log::warning("{} lists the writes that the promotion lost", path.string());
}

}  // namespace

void give_up_lost_writes(storage::DataFolder& folder) {
  const std::optional<consensus::Parting> parting = folder.parting();
  if (!parting) return;
  const storage::Path path = folder.lost_writes_file(parting->promotion);
  folder.log().trim_kept(0);  // It goes in any case, and the list may need its room.
  if (!folder.is_arbiters() && !fs::exists(path)) write_list(folder, *parting, path);
  if (fs::exists(folder.changes_folder())) feed::Files(folder.changes_folder()).begin_after({parting->kept});
  folder.give_up(*parting);
}

}  // namespace larch::replica
