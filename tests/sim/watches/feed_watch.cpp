#include "sim/watches/feed_watch.h"

#include "support/copy_by_changes.h"

namespace larch::sim {
namespace {

// The reference knows nothing of epochs.
void note(feed::Piece piece, std::map<Index, std::string>& by_entry) {
  piece.through.epoch = 0;
  codec::Encoder(by_entry[piece.through.place.entry]).put(piece);
}

}  // namespace

void FeedWatch::on_reference(const feed::Batch& batch) {
  batch.for_each_piece([this](const feed::Piece& piece) {
    feed::apply(copy_, piece);
    note(piece, recorded_);
  });
}

void FeedWatch::compare(Index entry, const Model& tree) const {
  if (copy_ != tree) timeline_.fail("a copy that the feed keeps is wrong after entry {}", entry.value);
}

void FeedWatch::on_server(ServerId server, const feed::Batch& batch) const {
  timeline_.tally("large merges in the feed", batch.merges.size());
  std::map<Index, std::string> own;
  batch.for_each_piece([&](const feed::Piece& piece) { note(piece, own); });
  for (Index entry = batch.first; entry <= batch.last; ++entry) {
    const auto expected = recorded_.find(entry);
    if (expected == recorded_.end() || own[entry] != expected->second)
      return timeline_.fail("server {} recorded other changes for entry {}", server.value, entry.value);
  }
}

}  // namespace larch::sim
