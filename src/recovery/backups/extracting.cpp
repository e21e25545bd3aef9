#include "recovery/backups/extracting.h"

#include "base/check.h"
#include "base/threads/cores.h"
#include "base/threads/in_order.h"
#include "extract/parser.h"
#include "recovery/log/change_archive.h"
#include "recovery/log/replay.h"
#include "state/data/overlay.h"

namespace larch::recovery {
namespace {

// A part is a range whose text waits in memory for its turn.
constexpr uint64_t kLeastPartBytes = 1 << 20;
constexpr uint64_t kPartsInStore = 1 << 18;  // Times what compression has saved.
constexpr size_t kPartsPerThread = 2;
constexpr size_t kMostChangedBytes = 512 << 20;  // Beyond this a replay does better, as it writes to disk.

struct Parts {
  std::vector<Span> spans;
  uint64_t nodes = 0;
};

struct Text {
  std::string lines;
  uint64_t nodes = 0;
};

Parts count(Reader& tree, const Span& range, uint64_t part_bytes) {
  std::vector<std::string> cuts;
  uint64_t nodes = 0;
  uint64_t bytes = 0;
  const auto cursor = tree.cursor(range);
  for (bool found = cursor->seek(range.begin); found; found = cursor->next(), ++nodes) {
    if (bytes >= part_bytes * (cuts.size() + 1)) cuts.emplace_back(cursor->key());
    bytes += cursor->key().size() + cursor->value().size();
  }
  return {state::ranges_of(range, cuts), nodes};
}

Text print(Reader& tree, const Span& part, Dialect dialect) {
  Text text;
  const auto cursor = tree.cursor(part);
  for (bool found = cursor->seek(part.begin); found; found = cursor->next(), ++text.nodes)
    extract::append_zwr_line({cursor->key(), true, cursor->value()}, text.lines, dialect);
  return text;
}

// Returns the point's epoch, given the backup's. None if the archive lacks some changes, or they are too
// many.
std::optional<uint64_t> add_archived_changes(const Archive& archive, const Point& point,
                                             const std::vector<Key>& roots, uint64_t first_epoch,
                                             state::Overlay& tree) {
  struct TooMany {};
  const feed::Place start{point.backup.listing.index};
  if (point.end() == start) return first_epoch;
  const auto apply = [&](const feed::NodeChange& change) {
    if (!change.touches(roots)) return;
    Key key{std::string(change.key)};
    if (change.cause == feed::Cause::kill) {
      tree.clear(Span::subtree(key));
    } else {
      tree.put(std::move(key.bytes),
               change.removes() ? std::nullopt : std::optional(std::string(change.value)));
    }
    if (tree.memory() > kMostChangedBytes) throw TooMany();
  };
  try {
    const feed::Files files(changes_in(archive.log_folder(point.backup.cluster)));
    const feed::Place reached = search_changes(
        files, start, point.end(), roots,
        [&](const feed::Piece& piece) { feed::for_each<feed::NodeChange>(piece.changes, apply); });
    return reached == point.end() ? epoch_at(files, reached) : std::nullopt;
  } catch (const TooMany&) {
    return std::nullopt;
  }
}

// Empty for a backup that has no fingerprint.
std::string position_of(const Archive& archive, const Point& point, uint64_t epoch) {
  const std::optional<Fingerprint> fingerprint =
      point.last == point.backup.listing.index
          ? point.backup.fingerprint
          : archived_fingerprint(archive.log_folder(point.backup.cluster), point.last);
  if (!fingerprint) return "";
  feed::Position position = fingerprint->position(epoch);
  position.place.input = point.end().input;
  return text_of(position);
}

}  // namespace

uint64_t write_extract(const Archive& archive, const Point& point, const Extract& extract,
                       std::ostream& out) {
  ScratchStore store(archive, point.backup, extract.scratch);
  Replay replay(store.store());
  const std::vector<std::string> landmarks = store.store().landmarks();
  std::vector<Span> ranges;
  for (const Key& root : extract.roots)
    std::ranges::move(state::ranges_of(Span::subtree(root), landmarks), std::back_inserter(ranges));

  const WorkerOptions threads{.name = "extractor", .threads = usable_cores()};
  const size_t window = kPartsPerThread * threads.threads;
  const uint64_t part_bytes = std::max(point.backup.listing.bytes() / kPartsInStore, kLeastPartBytes);
  uint64_t written = 0;
  replay.machine().read_tree([&](Reader& stored) {
    state::Overlay tree(stored);
    std::optional<uint64_t> epoch = add_archived_changes(archive, point, extract.roots, replay.epoch(), tree);
    if (!epoch) {
      tree.take();
      replay.run_to(archive, point);
      epoch = replay.epoch();
    }
    // The count must come first, since `mupip load` takes no trailer and a pipe can't be rewound.
    Parts all;
    in_order(
        ranges.size(), threads, window,
        [&](size_t at, const std::stop_token& /*stop*/) { return count(tree, ranges[at], part_bytes); },
        [&](Parts some) {
          std::ranges::move(some.spans, std::back_inserter(all.spans));
          all.nodes += some.nodes;
        });
    extract::write(out, extract::zwr_header(extract.dialect, all.nodes, position_of(archive, point, *epoch),
                                            /*is_from_backup=*/true));
    in_order(
        all.spans.size(), threads, window,
        [&](size_t at, const std::stop_token& /*stop*/) {
          return print(tree, all.spans[at], extract.dialect);
        },
        [&](const Text& text) {
          extract::write(out, text.lines);
          extract.on_progress(written += text.nodes);
        });
    LARCH_CHECK(written == all.nodes);
  });
  return written;
}

}  // namespace larch::recovery
