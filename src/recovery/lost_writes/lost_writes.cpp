#include "recovery/lost_writes/lost_writes.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <functional>
#include <set>

#include "admin/times.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "base/parts.h"
#include "recovery/log/change_archive.h"
#include "recovery/log/history.h"
#include "recovery/lost_writes/overtaken_lists.h"
#include "server/applier.h"
#include "server/escrow/escrow_keeper.h"

namespace larch::recovery {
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

// As far as the folder still has them. False if it lacks some.
bool for_each_entry(storage::DataFolder& folder, Index after, Index through,
                    const std::function<void(const consensus::Entry&)>& visit) {
  bool has_all = true;
  while (after < through) {
    const std::vector<consensus::Entry> entries =
        folder.log().read_with_kept(after + 1, through, kPieceBytes);
    std::ranges::for_each(entries, visit);
    has_all = has_all && !entries.empty();
    if (entries.empty() && after >= folder.recovered().start.index) break;
    after = entries.empty() ? folder.recovered().start.index : entries.back().index;
  }
  return has_all;
}

bool changes_the_cluster(const state::Act& act) {
  const auto starts = [&](const char* words) { return act.what.starts_with(words); };
  return act.kind == state::Act::Kind::order &&
         std::ranges::any_of(std::array{"add server", "remove server", "give servers", "prefer", "raise"},
                             starts);
}

class List {
 public:
  // The server knew the entries up to `committed` to be so. Its deposits come after `last`.
  List(storage::DataFolder& folder, const consensus::Parting& parting, Index committed, Index last)
      : path_(folder.lost_writes_file(parting.term())),
        unfinished_(storage::Path(path_).replace_extension("unfinished")),
        file_(unfinished_, O_WRONLY | O_CREAT | O_TRUNC),
        cause_(parting.cause()),
        committed_(committed),
        replayed_(parting.replayed.value.value_or(std::vector<consensus::Replayed>())) {
    put(fmt::format("; What server {} had, and the {} that began epoch {} lost. Oldest first.",
                    folder.server().value, cause_, parting.epoch));
    put(ListBasis{{last, parting.last_term}, parting.own_epoch, parting.next_epoch}.to_line());
    if (!parting.is_exact && !parting.replayed.value) put(std::string(kMayHaveSurvived));
  }
  // Unless it has been renamed, it is of no use, and may have filled the disk.
  ~List() {
    std::error_code ignored;
    fs::remove(unfinished_, ignored);
  }

  // A transaction has one heading.
  void add(const feed::Piece& piece) {
    for_each_change(piece, Key(), [&](const Change& change) {
      if (const feed::Place end = piece.through.place.end_of_transaction();
          std::exchange(transaction_, end) != end) {
        set_apart_if_uncommitted(end.entry);
        put_heading(piece);
      }
      put(change.what);
      ++writes_;
    });
  }
  // For an entry that has just been applied. The other history skipped a replayed call that followed a gap.
  void add_unless_replayed(const feed::Piece& piece, const std::vector<state::Input>& inputs) {
    const uint64_t position = piece.through.place.input - 1;
    const wire::Request* request = position < inputs.size() ? request_in(inputs[position]) : nullptr;
    if (request != nullptr && !have_lost_a_call_.contains(piece.session) &&
        std::ranges::binary_search(replayed_, consensus::Replayed{piece.session, request->number}))
      return;
    have_lost_a_call_.insert(piece.session);
    add(piece);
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
      if (request == nullptr || !is_valid(request->command)) continue;
      const auto add = [&](const std::string& words) {
        set_apart_if_uncommitted(entry.index);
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
  void add_actions_in(const consensus::Entry& entry) {
    for (const state::Input& input : server::contents_of(entry).inputs) {
      const auto* note = std::get_if<state::Note>(&input.what);
      if (const auto* change = std::get_if<state::SetRights>(note))
        add_rights(change->certificate, change->rights);
      if (const auto* revoke = std::get_if<state::Revoke>(note)) add_action("revoke " + revoke->certificate);
      if (const auto* act = std::get_if<state::Act>(note); act != nullptr && changes_the_cluster(*act))
        add_action(act->what);
    }
  }
  // The log no longer shows which of them are recent.
  void add_all_rights(const state::Standing& standing) {
    if (standing.rights->empty() && standing.revoked.empty()) return;
    put("\n; This server can't tell which of these rights were lost, so compare them with `larch rights`.");
    for (const auto& [certificate, rights] : *standing.rights) add_rights(certificate, rights);
    for (const std::string& certificate : standing.revoked) add_action("revoke " + certificate);
  }
  // An empty list leaves no file.
  void finish() {
    if (writes_ == 0 && actions_ == 0 && !has_gap_) return;
    put('\n' + last_line_of_list(writes_, actions_, has_gap_));
    write();
    file_.sync();
    storage::rename_durably(unfinished_, path_);
    log::warning("{} lists the writes that the {} lost", path_.string(), cause_);
  }

 private:
  void put(const std::string& line) {
    unwritten_.append(line).push_back('\n');
    if (unwritten_.size() >= kPieceBytes) write();
  }
  void put_heading(const feed::Piece& piece) {
    const wire::Owner owner = codec::decode<feed::Author>(piece.author).owner;
    put(fmt::format("\n; {} entry {}, session {}: user {}, program {}, process {} on {}{}",
                    admin::format_time(state::WallTime(piece.time)), piece.through.place.entry.value,
                    piece.session.value, format_literal(owner.user), format_literal(owner.program),
                    owner.process, format_literal(owner.machine),
                    owner.label.value.empty() ? "" : ", label " + format_literal(owner.label.value)));
  }
  void set_apart_if_uncommitted(Index entry) {
    if (entry <= committed_ || std::exchange(has_uncommitted_, true)) return;
    put("\n; UNCONFIRMED: this server never heard that the rest were committed. Their programs may have been "
        "told\n"
        "; that they succeeded, that they failed, or nothing. Prefer a list that has them before such a "
        "line.");
  }
  void add_rights(const std::string& certificate, const std::string& rights) {
    add_action(fmt::format("give {} the rights: {}", certificate, rights.empty() ? "everything" : rights));
  }
  void add_action(const std::string& words) {
    if (std::exchange(last_action_, words) == words) return;  // A command asks until it is done.
    put("; An operator asked to " + format_literal(words));
    ++actions_;
  }
  void write() { file_.write(file_.size(), std::exchange(unwritten_, {})); }

  const storage::Path path_;
  const storage::Path unfinished_;
  storage::File file_;
  const std::string_view cause_;
  const Index committed_;
  const std::vector<consensus::Replayed> replayed_;
  std::set<SessionId> have_lost_a_call_;
  std::string unwritten_;
  std::string last_action_;
  feed::Place transaction_;
  uint64_t writes_ = 0;
  uint64_t actions_ = 0;
  bool has_uncommitted_ = false;
  bool has_gap_ = false;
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

// As the lost history's next leader would have logged them.
std::optional<consensus::Entry> entry_of(const std::vector<consensus::Deposit>& deposits, Index last,
                                         Term term) {
  if (deposits.empty()) return std::nullopt;
  return consensus::Entry{last + 1, term + 1, server::recovery_of_deposits({}).join(deposits)};
}

// On a checkpoint, since the store itself may yet be spared a copy. Returns what the lost history ended with.
std::shared_ptr<const state::Standing> list_unstored(storage::DataFolder& folder, Index after, Index last,
                                                     const std::optional<consensus::Entry>& deposits,
                                                     List& list) {
  const storage::Path scratch = folder.checkpoints_folder() / "lost";
  storage::make_folder(folder.checkpoints_folder());
  folder.store()->checkpoint(scratch);
  storage::RocksStore store(scratch, {});
  store.delete_when_closed();
  state::Machine machine(store);
  const server::Options options;
  server::Applier applier(store, machine, options);
  std::vector<state::Input> inputs;
  const auto apply = [&](const consensus::Entry& entry) {
    if (entry.index > after) inputs = server::contents_of(entry).inputs;
    applier.apply({entry});
  };
  machine.record_changes([&](feed::Batch&& batch) {
    if (batch.last <= after) return;
    batch.for_each_piece([&](const feed::Piece& piece) {
      if (piece.through.place.entry > after) list.add_unless_replayed(piece, inputs);
    });
  });
  for_each_entry(folder, applier.position().index, last, [&](const consensus::Entry& entry) {
    if (entry.index == applier.position().index + 1) apply(entry);
  });
  if (applier.position().index < last) list.add_gap(std::max(after, applier.position().index), last);
  if (deposits) apply({applier.position().index + 1, deposits->term, deposits->payload});
  return machine.standing();
}

// The store has the entries up to `stored`.
void fill(List& list, storage::DataFolder& folder, Index after, Index stored, Index last,
          const std::optional<consensus::Entry>& deposits) {
  std::shared_ptr<const state::Standing> standing;
  if (folder.has_lost_store()) {
    list_stored(folder, after, last, list);
    if (deposits) list.add_requests_in(*deposits);
  } else {
    list_stored(folder, after, std::min(last, stored), list);
    standing = list_unstored(folder, after, last, deposits, list);
  }
  const bool has_log =
      for_each_entry(folder, after, last, [&](const consensus::Entry& entry) { list.add_actions_in(entry); });
  if (!has_log && standing) list.add_all_rights(*standing);
  list.finish();
}

// A log that was taken back, or whose server was no member, still has what it has listed.
std::optional<Index> listed_after(const storage::DataFolder& folder) {
  const std::optional<consensus::Listed> listed = folder.listed();
  if (!listed || *listed != consensus::Listed::in(folder.recovered(), listed->epoch, listed->after))
    return std::nullopt;
  return listed->after;
}

void write_list(storage::DataFolder& folder, consensus::Parting parting) {
  const consensus::Recovered& disk = folder.recovered();
  if (folder.has_lost_store() || disk.store.index > parting.kept) parting.replayed = {};  // It can't replay.
  const std::optional<Index> listed = listed_after(folder);
  const Index last = std::min(std::max(disk.last(), disk.store.index), listed.value_or(Index{UINT64_MAX}));
  List list(folder, parting, std::max(parting.committed, disk.store.index), last);
  fill(list, folder, std::min(parting.kept, last), disk.store.index, last,
       listed || !parting.loses_deposits
           ? std::nullopt
           : entry_of(disk.deposits.kept, last, std::max(disk.hard_state.term, disk.store.term)));
}

}  // namespace

void give_up_lost_writes(storage::DataFolder& folder) {
  const std::optional<consensus::Parting> parting = folder.parting();
  if (!parting) return;
  try {
    if (folder.tries_of(*parting) == 0 && !fs::exists(folder.lost_writes_file(parting->term())))
      write_list(folder, *parting);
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

void list_tail(storage::DataFolder& folder, const consensus::Tail& tail) {
  const consensus::Parting& parting = tail.parting;
  if (fs::exists(folder.lost_writes_file(parting.term()))) return;
  List list(folder, parting, std::max(parting.kept, parting.committed), tail.last);
  fill(list, folder, parting.kept, parting.kept, tail.last,
       entry_of(tail.deposits, tail.last, parting.term()));
}

}  // namespace larch::recovery
