#pragma once

#include "feed/pieces.h"
#include "tree/map_reader.h"

namespace larch::feed {

// What a reader of the feed must do with a piece, to keep a copy.
inline void apply(MapReader::Map& copy, const Piece& piece) {
  for_each<NodeChange>(piece.changes, [&](const NodeChange& change) {
    const Key key{std::string(change.key)};
    const Span span = change.cause == Cause::kill ? Span::subtree(key) : Span::node(key);
    copy.erase(copy.lower_bound(span.begin), copy.lower_bound(span.end));
    if (!change.removes()) copy[key.bytes] = change.value;
  });
}

}  // namespace larch::feed
