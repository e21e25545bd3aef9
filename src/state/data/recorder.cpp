#include "state/data/recorder.h"

#include <utility>

#include "base/check.h"
#include "state/merges/merged_reader.h"

namespace larch::state {
namespace {

constexpr size_t kBytesOfPin = 64 << 10;
constexpr size_t kMostBytesReserved = 256 << 10;
constexpr uint32_t kFormatThatMarksByPayload = 7;

const Stamp* stamp_in(const Input& input) { return std::get_if<Stamp>(std::get_if<Note>(&input.what)); }

// This and what follows it come of the entry's membership, which a fingerprint knows nothing of.
bool ends_payload(const Input& input) {
  return std::get_if<Members>(std::get_if<Note>(&input.what)) != nullptr;
}

struct PinnedSource {
  PinnedSource(Store& store, const Overlay& pending, const Span& span)
      : pinned(store.pin(Grip::feed)), tree(*pinned) {
    pending.copy_into(tree, span);
  }

  const std::shared_ptr<Reader> pinned;
  Overlay tree;
};

}  // namespace

void Recorder::begin_entry(const Entry& entry, Index index, uint32_t format) {
  piece_ = {{entry.epoch, {index}}};
  dated_inputs_ = 0;
  if (!batch_.first) batch_.first = index;
  batch_.last = index;
  if (entry.is_rafts) return;
  const auto end = format < kFormatThatMarksByPayload ? entry.inputs.end()
                                                      : std::ranges::find_if(entry.inputs, ends_payload);
  const Stamp* last = end == entry.inputs.begin() ? nullptr : stamp_in(*std::prev(end));
  piece_.through.mark = feed::mark_of_entry(last == nullptr ? WallTime{} : last->time, entry.elapsed);
}

void Recorder::begin_input(const Entry& entry, size_t position) {
  piece_.through.place.input = position + 1;
  if (!is_on_ || position < dated_inputs_) return;
  while (dated_inputs_ < entry.inputs.size()) {
    const Stamp* stamp = stamp_in(entry.inputs[dated_inputs_++]);
    if (stamp == nullptr) continue;
    piece_.time = stamp->time;
    piece_.doubt = stamp->doubt;
    return;
  }
}

void Recorder::end_entry() {
  LARCH_CHECK(last_number_ == 0 && changes_.empty());  // Every change belongs to an input.
  piece_.through.place.input = feed::Place::kAllInputs;
  if (is_on_) codec::Encoder(batch_.pieces).put(feed::Piece{piece_.through});
}

void Recorder::set_author(SessionId session, const wire::Owner& owner) {
  piece_.session = session;
  owner_ = &owner;
  bytes_before_ = batch_.pieces.size();
}

void Recorder::drop_changes() {
  last_number_ = 0;
  changes_.clear();
  LARCH_CHECK(bytes_before_ <= batch_.pieces.size());
  batch_.pieces.resize(bytes_before_);
}

void Recorder::end_input() {
  if (std::exchange(last_number_, 0) != 0) write_piece(feed::Place::kAllChanges, batch_.pieces);
  source_.bytes.clear();
}

void Recorder::add(feed::Cause cause, std::string_view key, std::string_view value) {
  if (!is_on_) return;
  codec::Encoder(changes_).put(feed::NodeChange{++last_number_, cause, key, value});
  if (changes_.size() >= feed::Piece::kFullBytes) write_piece(last_number_, batch_.pieces);
}

// One out of hidden nodes stands for the sets of a large transaction.
feed::Cause Recorder::begin_merge(const Merge& merge) {
  if (is_hidden(merge.source)) return feed::Cause::set;
  source_ = merge.source;
  return feed::Cause::merge;
}

void Recorder::add_merge(const Merge& merge, const std::vector<std::pair<std::string, std::string>>& source) {
  if (!is_on_) return;
  const feed::Cause cause = begin_merge(merge);
  for (const auto& [key, value] : source) add(cause, moved(key, merge.source, merge.destination), value);
}

void Recorder::add_large_merge(const Merge& merge, const Overlay& pending) {
  if (!is_on_) return;
  const auto source = std::make_shared<PinnedSource>(store_, pending, Span::subtree(merge.source));
  add_unlisted({.cause = begin_merge(merge),
                .merge = merge,
                .tree = {source, &source->tree},
                .memory = kBytesOfPin + source->tree.memory()});
}

void Recorder::add_purge(const std::shared_ptr<const KillSet>& kills) {
  if (!is_on_) return;
  const auto list = [kills](const auto& visit) {
    kills->for_each([&](const std::string& key, bool is_of_subtree) {
      visit(is_of_subtree ? feed::Cause::kill : feed::Cause::zkill, key);
    });
  };
  add_unlisted({.cause = feed::Cause::kill, .memory = kills->memory(), .kills = list});
}

void Recorder::add_unlisted(feed::LargeMerge large) {
  if (!changes_.empty()) write_piece(last_number_, batch_.pieces);
  large.offset = batch_.pieces.size();
  write_piece(last_number_, large.heading);
  batch_.merges.push_back(std::move(large));
  // Its nodes are not counted yet. Only in a transaction can any change follow them.
  last_number_ += kMaxCommitUpdates;
}

void Recorder::write_piece(uint64_t through, std::string& out) {
  LARCH_CHECK(owner_ != nullptr);
  author_.clear();
  codec::Encoder(author_).put(*owner_);  // With the next, a feed::Author, but without a copy.
  codec::Encoder(author_).put(source_);
  feed::Piece piece = piece_;
  piece.through.place.change = through;
  piece.author = author_;
  piece.changes = changes_;
  codec::Encoder(out).put(piece);
  changes_.clear();
}

feed::Batch Recorder::take() {
  feed::Batch batch = std::exchange(batch_, {});
  batch_.pieces.reserve(std::min(batch.pieces.size() * 5 / 4, kMostBytesReserved));
  return batch;
}

}  // namespace larch::state
