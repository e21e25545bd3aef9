#include "feed/kept/pages.h"

#include <fmt/core.h>

namespace larch::feed {
namespace {

constexpr size_t kMostBytesSearched = 16 << 20;  // For one page.
constexpr size_t kMostSpots = 1024;
constexpr const char* kBeginAgain = "A copy that has come that far must begin again from a new extract";

// The epoch that went on without it, if any did.
const consensus::Epoch* loser_of(const Position& position, const consensus::Epochs& epochs) {
  const auto found = std::ranges::find_if(epochs.all, [&](const consensus::Epoch& epoch) {
    return epoch.number > position.epoch && epoch.follows < position.place.entry;
  });
  return found == epochs.all.end() ? nullptr : &*found;
}

// Gathers one page. It takes the pieces from the one that the reader's position lies in.
class Selection {
 public:
  Selection(const wire::WantChanges& wish, Position after, Pages::Authors authors)
      : wish_(wish), after_(after), authors_(authors), page_{wish.route, wish.tag} {}

  bool has_found_position() const { return searched_ > 0; }
  bool has_found_another() const { return has_found_another_; }  // In its place.

  // False once the page is full.
  bool add(Piece piece) {
    has_found_another_ = !has_found_position() && piece.through.mark != after_.mark;
    if (has_found_another_) return false;
    searched_ += sizeof piece + piece.changes.size();
    if (piece.through.place == after_.place || piece.through.mark == 0) return true;
    changes_.clear();
    for_each<NodeChange>(piece.changes, [&](const NodeChange& change) {
      if (change.touches(wish_.roots) && piece.place_of(change) > after_.place)
        codec::Encoder(changes_).put(change);
    });
    passed_ = changes_.empty() ? std::optional(piece.through) : std::nullopt;
    piece.changes = changes_;
    if (authors_ == Pages::Authors::hidden) piece.author = {};
    if (!passed_) codec::Encoder(page_.body).put(piece);
    page_.has_more =
        page_.body.size() >= std::min(wish_.bytes, wire::kLargestFeedPage) || searched_ >= kMostBytesSearched;
    return !page_.has_more;
  }

  wire::ChangesPage finish() {
    if (passed_) codec::Encoder(page_.body).put(Piece{*passed_});
    return std::move(page_);
  }

 private:
  const wire::WantChanges& wish_;
  const Position after_;
  const Pages::Authors authors_;
  wire::ChangesPage page_;
  std::optional<Position> passed_;  // The last piece, if it had nothing for this reader.
  size_t searched_ = 0;
  bool has_found_another_ = false;
  std::string changes_;
};

}  // namespace

void Pages::set_epochs(const consensus::Epochs& epochs) {
  const MutexLock lock(mutex_);
  epochs_ = epochs;
}

wire::ChangesPage Pages::answer(const wire::WantChanges& wish, Authors authors) {
  MutexLock lock(mutex_);
  const consensus::Epochs epochs = epochs_;
  lock.unlock();
  try {
    if (wish.after.empty()) return {wish.route, wish.tag, Status::ok, codec::encode(oldest())};
    const Position after = parse_position(wish.after);
    if (after.epoch > epochs.current().number)
      throw Error(Status::unavailable, "it has not reached that epoch");
    Selection selection(wish, after, authors);
    bool is_lost = false;
    const bool met_gap = read(after.place, [&](const Piece& piece) {
      is_lost = loser_of(piece.through, epochs) != nullptr;
      return !is_lost && selection.add(piece);
    });
    const consensus::Epoch* loser = selection.has_found_position() ? nullptr : loser_of(after, epochs);
    if (loser != nullptr) {
      throw Error(
          Status::conflict,
          fmt::format(
              "the position is of a history that the cluster has lost: epoch {} goes on from entry {}. {}",
              loser->number, loser->follows.value, kBeginAgain));
    }
    if (selection.has_found_another()) {
      throw Error(
          Status::conflict,
          fmt::format("the position is of another cluster, or of a history that this one has lost. {}",
                      kBeginAgain));
    }
    wire::ChangesPage page = selection.finish();
    if (page.body.empty() && (met_gap || is_lost)) throw Error(Status::view_lost, "it no longer has them");
    if (!selection.has_found_position()) throw Error(Status::unavailable, "it has not reached that position");
    return page;
  } catch (const Error& error) {
    return refusal_of(wish, error.status(), error.what());
  } catch (const std::exception& error) {
    return refusal_of(wish, Status::retry, error.what());
  }
}

// The end of an entry, since the oldest file may begin inside a transaction.
Piece Pages::oldest() const {
  std::optional<Position> found;
  for (auto segment = files_.first_from({}); segment && !found;) {
    uint64_t offset = 0;
    segment->read({}, offset, [&](const Piece& piece) {
      if (piece.through.place.input == Place::kAllInputs && piece.through.mark != 0) found = piece.through;
      return !found;
    });
    segment = segment->next ? files_.first_from(*segment->next) : std::nullopt;
  }
  if (!found) throw Error(Status::retry, "it has none yet");
  return {*found};
}

// Returns whether it ended at a gap.
bool Pages::read(Place from, const std::function<bool(const Piece&)>& visit) {
  for (auto segment = files_.around(from); segment;) {
    bool wants_more = true;
    Spot spot{segment->serial, offset_for(*segment, from)};
    spot.reached =
        segment->read(from, spot.offset, [&](const Piece& piece) { return wants_more = visit(piece); });
    if (!wants_more || !segment->next) {
      if (spot.reached == segment->after) return false;
      const MutexLock lock(mutex_);
      if (spots_.size() == kMostSpots) spots_.pop_front();
      spots_.push_back(spot);
      return false;
    }
    if (spot.reached != segment->next) return true;
    segment = files_.first_from(spot.reached);
    if (!segment) return false;  // It is being replaced.
    if (segment->after != spot.reached) return true;
  }
  return true;
}

uint64_t Pages::offset_for(const Segment& segment, Place from) {
  const MutexLock lock(mutex_);
  uint64_t offset = 0;
  for (const Spot& spot : spots_) {
    if (spot.serial == segment.serial && spot.reached <= from) offset = std::max(offset, spot.offset);
  }
  return offset;
}

}  // namespace larch::feed
