#include "replica/lost_writes.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "admin/times.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "base/parts.h"
#include "replica/log/change_archive.h"
#include "replica/log/history.h"
#include "server/applier.h"
#include "server/escrow/escrow_keeper.h"

namespace larch::replica {
namespace fs = std::filesystem;
namespace {

constexpr size_t kPieceBytes = 1 << 20;

std::string words_for(const Update& update) {
  const auto name = [](const auto& any) { return format_reference(any.key); };
  return std::visit(
      Overloaded{
          [&](const Set& set) { return fmt::format("set {}={}", name(set), format_literal(set.value)); },
          [&](const SetPiece& set) {
            return fmt::format("set $piece({},{},{},{})={}", name(set), format_literal(set.delimiter),
                               set.first, set.last, format_literal(set.value));
          },
          [&](const SetExtract& set) {
            return fmt::format("set $extract({},{},{})={}", name(set), set.first, set.last,
                               format_literal(set.value));
          },
          [&](const Increment& sum) {
            return fmt::format("if $increment({},{})", name(sum), format_literal(sum.by));
          },
          [&](const Kill& kill) { return "kill " + name(kill); },
          [&](const Zkill& kill) { return "zkill " + name(kill); }},
      update);
}

// Which sessions have changed each node since the parting.
class Writers {
 public:
  void note(std::string_view key, SessionId session) {
    if (by_key_.size() == kMostKeys) return;
    const auto [found, is_new] = by_key_.emplace(key, session);
    if (!is_new && found->second != session) found->second = {};
  }
  // On, above or under that node. Beyond its room it says yes.
  bool include_other_than(SessionId session, std::string_view key) const {
    if (by_key_.size() == kMostKeys) return true;
    for (size_t size = 1; size < key.size(); ++size) {
      const auto above = by_key_.find(key.substr(0, size));
      if (above != by_key_.end() && above->second != session) return true;
    }
    for (auto each = by_key_.lower_bound(key); each != by_key_.end() && each->first.starts_with(key);
         ++each) {
      if (each->second != session) return true;
    }
    return false;
  }

 private:
  static constexpr size_t kMostKeys = 100'000;

  std::map<std::string, SessionId, std::less<>> by_key_;  // Zero for several.
};

class List {
 public:
  List(const storage::Path& path, const Survivors& survivors)
      : path_(path), file_(path, O_WRONLY | O_CREAT | O_TRUNC), survivors_(survivors) {}
  // Unless it has been renamed, it is of no use, and may have filled the disk.
  ~List() {
    std::error_code ignored;
    fs::remove(path_, ignored);
  }

  // Before that entry's pieces are added.
  void pass_over_survivors_in(const consensus::Entry& entry) {
    feed::Place place{entry.index, 0};
    for (const state::Input& input : server::contents_of(entry).inputs) {
      ++place.input;
      const wire::Request* request = request_in(input);
      if (request != nullptr && survivors_.include(request->session.id, request->number))
        survived_.emplace(place, !std::holds_alternative<Update>(request->command));
    }
  }
  // Before format 7, only they say which call made a change.
  void note_missing_entries() { lacks_entries_ = true; }
  void warn_of_survivors() {
    if (!std::exchange(has_warned_, true))
      put("; The first few may have survived, so look before you enter them again.");
  }
  // The new history has a deposed leader's entries, where calls had an order of their own.
  void note_reordering() { is_reordered_ = true; }
  void warn_of_other_endings() {
    if (std::exchange(has_warned_of_endings_, true)) return;
    put("; Any calls marked CHECK are in both histories, but may have ended otherwise in the new one.");
    if (!survivors_.last_calls) put("; So may an earlier try of each session's first transaction here.");
  }
  void add(const feed::Piece& piece) {
    if (!piece.call || !survivors_.last_calls) {
      add_unsettled(piece);
    } else if (piece.was_refused) {
      if (survivors_.last_calls->include_unconfirmed(piece.session, piece.call)) add_passed_refusal(piece);
    } else if (!survivors_.include(piece.session, piece.call)) {
      add_lost(piece);
    } else if (survivors_.last_calls->include_unconfirmed(piece.session, piece.call)) {
      add_if_order_matters(piece);
    }
    feed::for_each<feed::NodeChange>(
        piece.changes, [&](const feed::NodeChange& change) { writers_.note(change.key, piece.session); });
  }
  void add_gap(Index after, Index through) {
    put(
        fmt::format("\n; INCOMPLETE: this server can't tell what entries {} to {} wrote. See the other "
                    "servers' lists, or the archive's history.",
                    after.value + 1, through.value));
    has_gap_ = true;
  }
  // Without a store to apply them to, there is no telling which took effect.
  void add_requests_in(const consensus::Entry& entry) {
    for (const state::Input& input : server::contents_of(entry).inputs) {
      const wire::Request* request = request_in(input);
      if (request == nullptr || !is_valid(request->command) ||
          survivors_.include(request->session.id, request->number))
        continue;
      const auto add = [&](const std::string& words) {
        if (!std::exchange(has_requests_, true))
          put("\n; These were asked for, and may have been refused. A call that is repeated counts once.");
        put(fmt::format("; entry {}, session {}, call {}: {}", entry.index.value, request->session.id.value,
                        request->number.value, words));
        has_gap_ = true;
      };
      for_each_part<Update>(request->command, [&](const Update& update) { add(words_for(update)); });
      if (const auto* merge = std::get_if<Merge>(&request->command))
        add(fmt::format("merge {}={}", format_reference(merge->destination),
                        format_reference(merge->source)));
    }
  }
  void put(const std::string& line) {
    unwritten_.append(line).push_back('\n');
    if (unwritten_.size() >= kPieceBytes) write();
  }
  void finish() {
    put(fmt::format("\n; {} lost writes{}{}", writes_, has_doubts_ ? ", and some to CHECK" : "",
                    has_gap_ ? ", but the list is INCOMPLETE" : ""));
    write();
    file_.sync();
  }
  bool is_empty() const { return writes_ == 0 && !has_gap_ && !has_doubts_; }

 private:
  void put_heading(const feed::Piece& piece) {
    const wire::Owner owner = codec::decode<feed::Author>(piece.author).owner;
    put(fmt::format("\n; {} entry {}, session {}: user {}, program {}, process {} on {}",
                    admin::format_time(state::WallTime(piece.time)), piece.through.place.entry.value,
                    piece.session.value, format_literal(owner.user), format_literal(owner.program),
                    owner.process, format_literal(owner.machine)));
  }
  // A transaction has one heading.
  void add_lost(const feed::Piece& piece) {
    for_each_change(piece, Key(), [&](const Change& change) {
      if (const feed::Place end = piece.through.place.end_of_transaction();
          std::exchange(transaction_, end) != end) {
        put_heading(piece);
        if (may_retry_.contains(piece.session))
          put("; CHECK: if this is a retry of the session's refused call above, it may have survived.");
      }
      put(change.what);
      ++writes_;
    });
  }
  // A retry is a call of its own, and only the application knows that it is one.
  void add_passed_refusal(const feed::Piece& piece) {
    put_heading(piece);
    put("; CHECK: its program was told that this call failed, but in the new history it succeeded.");
    may_retry_.insert(piece.session);
    has_doubts_ = true;
  }
  // It succeeded in both histories, but perhaps at another place among the calls that were under way.
  void add_if_order_matters(feed::Piece piece) {
    std::string changes;
    feed::for_each<feed::NodeChange>(piece.changes, [&](const feed::NodeChange& change) {
      if (change.cause == feed::Cause::merge || writers_.include_other_than(piece.session, change.key))
        codec::Encoder(changes).put(change);
    });
    piece.changes = changes;
    add_doubts(piece);
  }
  // Before format 7 the new history shows only that it has a call, and not how that ended.
  void add_unsettled(const feed::Piece& piece) {
    const auto survivor = survived_.find(piece.through.place.end_of_transaction());
    if (survivor == survived_.end()) {
      if (lacks_entries_ && !piece.changes.empty()) warn_of_survivors();
      add_lost(piece);
    } else if (const bool may_have_conditions = survivor->second; may_have_conditions || is_reordered_) {
      add_doubts(piece);
    }
  }
  void add_doubts(const feed::Piece& piece) {
    for_each_change(piece, Key(), [&](const Change& change) {
      warn_of_other_endings();
      put(fmt::format("; CHECK entry {}, session {}: {}", change.entry.value, change.session.value,
                      change.what));
      has_doubts_ = true;
    });
  }
  void write() { file_.write(file_.size(), std::exchange(unwritten_, {})); }

  const storage::Path path_;
  storage::File file_;
  const Survivors& survivors_;
  std::map<feed::Place, bool> survived_;  // And whether it is more than a single update.
  std::set<SessionId> may_retry_;
  Writers writers_;
  std::string unwritten_;
  feed::Place transaction_;
  uint64_t writes_ = 0;
  bool lacks_entries_ = false;
  bool has_warned_ = false;
  bool has_warned_of_endings_ = false;
  bool has_gap_ = false;
  bool is_reordered_ = false;
  bool has_doubts_ = false;
  bool has_requests_ = false;
};

// A store can't be taken back, but its server has kept what each entry changed.
void list_stored(storage::DataFolder& folder, Index after, Index through, List& list) {
  const feed::Files files(folder.changes_folder());
  for (feed::Place reached{after}; reached < feed::Place{through};) {
    reached = search_changes(files, reached, {through}, {Key()},
                             [&](const feed::Piece& piece) { list.add(piece); });
    if (reached == feed::Place{through}) return;
    const std::optional<feed::Segment> resumed = files.first_from({reached.entry + 1, 0, 0});
    const Index last = resumed ? std::min(resumed->after.entry, through) : through;
    const Index before = reached == feed::Place{reached.entry} ? reached.entry : reached.entry - 1;
    Index told = before;
    for_each_entry(folder, before, last, [&](const consensus::Entry& entry) {
      if (entry.index > told + 1) list.add_gap(told, entry.index - 1);
      list.add_requests_in(entry);
      told = entry.index;
    });
    if (told < last) list.add_gap(told, last);
    reached = {last};
  }
}

// As the old site's next leader would have logged them.
std::optional<consensus::Entry> entry_of_deposits(const consensus::Recovered& disk,
                                                  const consensus::Parting& parting) {
  if (!parting.loses_deposits || disk.deposits.kept.empty()) return std::nullopt;
  return consensus::Entry{std::max(disk.last(), disk.store.index) + 1,
                          std::max(disk.hard_state.term, disk.store.term) + 1,
                          server::recovery_of_deposits({}).join(disk.deposits.kept)};
}

// On a checkpoint, since the store itself may yet be spared a copy.
void list_unstored(storage::DataFolder& folder, Index after, Index last,
                   const std::optional<consensus::Entry>& deposits, List& list) {
  const storage::Path scratch = folder.checkpoints_folder() / "lost";
  storage::make_folder(folder.checkpoints_folder());
  folder.store()->checkpoint(scratch);
  storage::RocksStore store(scratch, {});
  store.delete_when_closed();
  state::Machine machine(store);
  const server::Options options;
  server::Applier applier(store, machine, options);
  machine.record_changes([&](feed::Batch&& batch) {
    if (batch.last <= after) return;
    batch.for_each_piece([&](const feed::Piece& piece) {
      if (piece.through.place.entry > after) list.add(piece);
    });
  });
  while (applier.position().index < last)
    applier.apply(folder.log().read(applier.position().index + 1, last, kPieceBytes));
  if (deposits) applier.apply({*deposits});
}

// A log that was taken back, or whose server was no member, still has what it has listed.
std::optional<Index> listed_after(const storage::DataFolder& folder) {
  const std::optional<consensus::Listed> listed = folder.listed();
  if (!listed || *listed != consensus::Listed::in(folder.recovered(), listed->epoch, listed->after))
    return std::nullopt;
  return listed->after;
}

void write_list(storage::DataFolder& folder, const consensus::Parting& parting, const Survivors& survivors,
                const storage::Path& path) {
  const storage::Path unfinished = storage::Path(path).replace_extension("unfinished");
  List list(unfinished, survivors);
  list.put(fmt::format("; What server {} had, and the {} that began epoch {} lost. Oldest first.",
                       folder.server().value, parting.cause(), parting.epoch));
  list.put("; The last few may never have been acknowledged.");
  if (!survivors.are_all) list.warn_of_survivors();
  const consensus::Recovered& disk = folder.recovered();
  const std::optional<Index> listed = listed_after(folder);
  const Index last = std::min(std::max(disk.last(), disk.store.index), listed.value_or(Index{UINT64_MAX}));
  const Index after = std::min(parting.kept, last);
  const std::optional<consensus::Entry> deposits = listed ? std::nullopt : entry_of_deposits(disk, parting);
  if (after < std::min(parting.follows, last)) list.note_reordering();
  if (!survivors.last_calls && !parting.is_exact) list.warn_of_other_endings();
  uint64_t entries = 0;
  for_each_entry(folder, after, last, [&](const consensus::Entry& entry) {
    list.pass_over_survivors_in(entry);
    ++entries;
  });
  if (!parting.is_exact && entries < last - after) list.note_missing_entries();
  if (deposits) list.pass_over_survivors_in(*deposits);
  list_stored(folder, after, folder.has_lost_store() ? last : std::min(last, disk.store.index), list);
  if (!folder.has_lost_store()) {
    list_unstored(folder, after, last, deposits, list);
  } else if (deposits) {
    list.add_requests_in(*deposits);
  }
  list.finish();
  if (list.is_empty()) return;
  storage::rename_durably(unfinished, path);
  log::warning("{} lists the writes that the {} lost", path.string(), parting.cause());
}

}  // namespace

void give_up_lost_writes(storage::DataFolder& folder, std::shared_ptr<net::Tls> tls) {
  if (const std::optional<consensus::Parting> parting = folder.parting())
    give_up_lost_writes(folder, *ask_the_cluster(*parting, std::move(tls), folder.server()));
}

void give_up_lost_writes(storage::DataFolder& folder, NewHistory& theirs) {
  std::optional<consensus::Parting> parting = folder.parting();
  if (!parting) return;
  Survivors survivors;
  try {
    survivors = find_survivors(folder, *parting, theirs);
  } catch (const OutOfReach&) {
    return folder.put_off(*parting);
  }
  parting->kept = survivors.kept;
  const storage::Path path = folder.lost_writes_file(parting->term());
  try {
    if (folder.tries_of(*parting) == 0 && !fs::exists(path)) write_list(folder, *parting, survivors, path);
  } catch (const std::system_error&) {
    folder.log().trim_kept(0);  // The next try may need its room.
    throw;
  }
  folder.note_listed(
      consensus::Listed::in(folder.recovered(), parting->epoch,
                            std::min(parting->kept, listed_after(folder).value_or(parting->kept))));
  if (parting->is_removed) return folder.put_off(*parting);  // Nobody would give it another copy.
  if (fs::exists(folder.changes_folder())) feed::Files(folder.changes_folder()).begin_after({parting->kept});
  folder.give_up(*parting);
}

}  // namespace larch::replica
