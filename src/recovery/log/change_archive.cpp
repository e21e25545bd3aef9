#include "recovery/log/change_archive.h"

#include <thread>

#include "base/log.h"
#include "base/threads/cores.h"
#include "base/threads/in_order.h"

namespace larch::recovery {
namespace {

constexpr Duration kLongestFetch = 1s;
constexpr Duration kWaitForApplier = 5ms;
constexpr Duration kPauseAfterFailure = 5s;
constexpr size_t kMostSearchers = 16;  // Each may hold all of one file.

struct Found {
  std::string pieces;
  feed::Place reached;
};

Found search(const feed::Segment& segment, feed::Place after, feed::Place through,
             const std::vector<Key>& roots) {
  Found found;
  uint64_t offset = 0;
  found.reached = segment.read(after, offset, [&](const feed::Piece& piece) {
    if (piece.through.place > through) return false;
    bool is_wanted = false;
    feed::for_each<feed::NodeChange>(piece.changes, [&](const feed::NodeChange& change) {
      is_wanted = is_wanted ||
                  std::ranges::any_of(roots, [&](const Key& root) { return change.is_related_to(root); });
    });
    if (is_wanted && piece.through.place > after) codec::Encoder(found.pieces).put(piece);
    return true;
  });
  return found;
}

}  // namespace

void ChangeArchiver::keep_up(const Fingerprint& from, const Fingerprint& to, Index last) {
  if (BootClock::now() < next_try_) return;
  if (!reached_) reached_ = start_for(from.position());
  if (!fetch_through(to.position(), last)) next_try_ = BootClock::now() + kPauseAfterFailure;
  files_.write();
  files_.sync();
}

// The last run may have ended with its changes behind its log, or ahead.
feed::Position ChangeArchiver::start_for(const feed::Position& log_end) const {
  feed::Position start = log_end;
  if (const std::optional<feed::Segment> segment = files_.around(log_end.place)) {
    uint64_t offset = 0;
    segment->read({}, offset, [&](const feed::Piece& piece) {
      if (piece.through.place > log_end.place) start = log_end;
      if (piece.through.place <= log_end.place && piece.through.mark != 0) start = piece.through;
      return piece.through.place < log_end.place;
    });
  }
  return start;
}

// False if it has held up the log for nothing. It keeps nothing beyond the log, which may yet go another way.
bool ChangeArchiver::fetch_through(feed::Position end, Index last) {
  const feed::Place began = reached_->place;
  for (const Instant deadline = BootClock::now() + kLongestFetch; reached_->place < end.place;) {
    if (BootClock::now() > deadline) return reached_->place > began;
    const std::optional<std::string> pieces = source_.read_changes(text_of(*reached_));
    if (!pieces) {
      if (std::exchange(is_unbroken_, false)) {
        log::warning(
            "no server has the changes after entry {}, so `history` and `recover` will replay the log there",
            reached_->place.entry.value);
      }
      end.epoch = reached_->epoch;
      reached_ = end;
      return true;
    }
    if (pieces->empty()) std::this_thread::sleep_for(kWaitForApplier);
    feed::for_each<feed::Piece>(*pieces, [&](const feed::Piece& piece) {
      if (reached_->place == end.place) return;
      end.epoch = piece.through.epoch;
      const feed::Piece kept = piece.through.place <= end.place ? piece : feed::Piece{end};
      add(kept);
      reached_ = kept.through;
    });
  }
  if (last > end.place.entry) add({{end.epoch, {last}}});
  return true;
}

void ChangeArchiver::add(const feed::Piece& piece) {
  if (!std::exchange(is_unbroken_, true)) files_.begin_after(reached_->place);
  files_.add(piece);
}

feed::Place search_changes(const feed::Files& files, feed::Place after, feed::Place through,
                           const std::vector<Key>& roots, const feed::OnPiece& visit) {
  std::vector<feed::Segment> segments;
  std::optional<feed::Segment> next = files.first_from(after);
  if (!next || next->after != after) next = files.around(after);
  for (; next && next->after < through; next = next->next ? files.first_from(*next->next) : std::nullopt)
    segments.push_back(*next);

  struct Gap {};
  feed::Place reached = after;
  size_t taken = 0;
  const size_t threads = std::min(usable_cores(), kMostSearchers);
  try {
    in_order(
        segments.size(), {.name = "searcher", .threads = threads}, threads,
        [&](size_t at, const std::stop_token& /*stop*/) {
          return search(segments[at], after, through, roots);
        },
        [&](const Found& found) {
          if (segments[taken++].after > reached) throw Gap();
          feed::for_each<feed::Piece>(found.pieces, visit);
          reached = std::clamp(found.reached, reached, through);
        });
  } catch (const Gap&) {
    return reached;
  }
  return reached;
}

std::optional<uint64_t> epoch_at(const feed::Files& files, feed::Place place) {
  std::optional<uint64_t> epoch;
  if (const std::optional<feed::Segment> segment = files.around(place)) {
    uint64_t offset = 0;
    segment->read(place, offset, [&](const feed::Piece& piece) {
      if (piece.through.place.entry == place.entry) epoch = piece.through.epoch;
      return false;
    });
  }
  return epoch;
}

}  // namespace larch::recovery
