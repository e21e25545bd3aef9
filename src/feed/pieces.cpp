#include "feed/pieces.h"

namespace larch::feed {
namespace {

void list_nodes(const LargeMerge& large, const OnPiece& visit) {
  auto piece = codec::decode<Piece>(large.heading);
  std::string changes;
  const auto give = [&] {
    piece.changes = changes;
    visit(piece);
    changes.clear();
  };
  const auto add = [&](Cause cause, std::string_view key, std::string_view value = {}) {
    codec::Encoder(changes).put(NodeChange{++piece.through.place.change, cause, key, value});
    if (changes.size() >= Piece::kFullBytes) give();
  };
  if (large.kills) {
    large.kills(add);
  } else {
    const auto& [destination, source] = large.merge;
    std::string key;
    const auto cursor = large.tree->cursor(Span::subtree(source));
    for (bool found = cursor->seek(source.bytes); found; found = cursor->next()) {
      key.assign(destination.bytes).append(cursor->key().substr(source.bytes.size()));
      add(large.cause, key, cursor->value());
    }
  }
  if (!changes.empty()) give();
}

}  // namespace

size_t Batch::memory() const {
  size_t bytes = sizeof *this + pieces.capacity();
  for (const LargeMerge& large : merges) bytes += large.memory;
  return bytes;
}

void Batch::for_each_piece(const OnPiece& visit, const std::vector<Key>& roots) const {
  size_t done = 0;
  for (const LargeMerge& large : merges) {
    for_each<Piece>(std::string_view(pieces).substr(done, large.offset - done), visit);
    done = large.offset;
    const Key& into = large.merge.destination;
    if (std::ranges::any_of(roots,
                            [&](const Key& root) { return root.contains(into) || into.contains(root); }))
      list_nodes(large, visit);
  }
  for_each<Piece>(std::string_view(pieces).substr(done), visit);
}

}  // namespace larch::feed
