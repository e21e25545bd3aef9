#include "recovery/log/history.h"

#include <fmt/core.h>

#include <set>

#include "base/log.h"
#include "base/parts.h"
#include "recovery/log/change_archive.h"
#include "recovery/log/replay.h"
#include "tree/zwr.h"

namespace larch::recovery {
namespace {

std::string describe(const feed::NodeChange& change, const Key& source, Dialect dialect) {
  std::string words(change.verb());
  append_reference(change.key, words.append(" "), dialect);
  if (!change.removes()) append_literal(change.value, words.append("="), dialect);
  if (change.cause == feed::Cause::edit) words += " ; by $piece or $extract";
  if (change.cause == feed::Cause::increment) words += " ; by $increment";
  if (change.cause == feed::Cause::merge)
    append_reference(source.bytes, words.append(" ; by merge of "), dialect);
  return words;
}

// Makes again the changes that the archive lacks, as all of an earlier release's do.
class Replayer {
 public:
  Replayer(const Archive& archive, const Point& point, const storage::Path& scratch)
      : point_(point),
        store_(archive, point.backup, scratch),
        replay_(store_.store()),
        log_(replay_.log_after(archive, point.backup)) {}

  // Visits the pieces after that place and up to the end of that entry, which is later than the last call's.
  void run(feed::Place after, Index last, const Key& root, const feed::OnPiece& visit) {
    const feed::OnPiece visit_if_new = [&](const feed::Piece& piece) {
      if (piece.through.place > after) visit(piece);
    };
    replay_.machine().record_changes([&](feed::Batch&& batch) {
      if (batch.last >= after.entry) batch.for_each_piece(visit_if_new, {root});
    });
    for (; next_ <= last; ++next_) replay_.add(point_.cut(log_.next().value().entry));
    replay_.finish();
  }

 private:
  const Point& point_;
  ScratchStore store_;
  Replay replay_;
  LogReader log_;
  Index next_ = point_.backup.listing.index + 1;
};

}  // namespace

void for_each_change(const feed::Piece& piece, const Key& root,
                     const std::function<void(const Change&)>& visit) {
  feed::for_each<feed::NodeChange>(piece.changes, [&](const feed::NodeChange& change) {
    if (!change.is_related_to(root)) return;
    auto [owner, source] = codec::decode<feed::Author>(piece.author);
    visit({{piece.time, piece.doubt},
           piece.through.place.entry,
           piece.session,
           std::move(owner),
           describe(change, source, Dialect::extract),
           describe(change, source, Dialect::utf8_listing)});
  });
}

void list_changes(const Archive& archive, const Point& point, const Key& root, const storage::Path& scratch,
                  const std::function<void(const Change&)>& visit) {
  const feed::Files files(changes_in(archive.log_folder(point.backup.cluster)));
  const auto list = [&](const feed::Piece& piece) { for_each_change(piece, root, visit); };
  std::optional<Replayer> replayer;
  for (feed::Place reached{point.backup.listing.index}; reached < point.end();) {
    reached = search_changes(files, reached, point.end(), {root}, list);
    if (reached == point.end()) return;
    const std::optional<feed::Segment> resumed = files.first_from({reached.entry + 1, 0, 0});
    const Index last = resumed ? std::min(resumed->after.entry, point.last) : point.last;
    log::info("the archive lacks the changes of entries {} to {}, so the log is replayed that far",
              reached.entry.value + 1, last.value);
    if (!replayer) replayer.emplace(archive, point, scratch);
    replayer->run(reached, last, root, list);
    reached = {last};
  }
}

void list_changes_before(const Archive& archive, const Backup& first, const Key& root,
                         const std::function<void(const Change&)>& visit) {
  const storage::Path log = archive.log_folder(first.cluster);
  const feed::Files files(changes_in(log));
  const auto list = [&](const feed::Piece& piece) { for_each_change(piece, root, visit); };
  const feed::Place end{first.listing.index};
  for (feed::Place reached{read_log_head(log).began}; reached < end;) {
    reached = search_changes(files, reached, end, {root}, list);
    if (reached == end) return;
    const std::optional<feed::Segment> resumed = files.first_from({reached.entry + 1, 0, 0});
    const feed::Place next = resumed ? std::min(resumed->after, end) : end;
    log::warning("the writes of entries {} to {} can't be listed, as they are older than backup {}",
                 reached.entry.value + 1, next.entry.value, first.number);
    reached = next;
  }
}

void list_acts(const storage::Path& folder, Index first,
               const std::function<void(const state::Act&)>& visit) {
  std::set<state::Act> seen;
  const std::vector<Gap> gaps = gaps_in(folder);
  std::optional<LogReader> reader(std::in_place, folder, first);
  while (const std::optional<DatedEntry> dated = reader->next()) {
    if (const auto gap = std::ranges::find(gaps, dated->entry.index, &Gap::after); gap != gaps.end()) {
      log::warning("the archive has a gap between entries {} and {}", gap->after.value, gap->resumes.value);
      reader.emplace(folder, gap->resumes);
    }
    const state::Entry contents = server::contents_of(dated->entry);
    for_each_part<state::Act>(contents, [&](const state::Act& act) {
      if (seen.insert(act).second) visit(act);
    });
  }
}

}  // namespace larch::recovery
