#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/codec.h"
#include "feed/position.h"
#include "tree/reader.h"
#include "wire/session_messages.h"

// What committed entries really changed, in the one form in which it is recorded, kept, sent and archived.
// These structs are the stored format.
namespace larch::feed {

// `edit` is a set of $PIECE or $EXTRACT. All but the kills leave the change's value in the node.
enum class Cause : uint8_t { set, edit, increment, merge, kill, zkill };
constexpr Cause last_value(Cause /*any*/) { return Cause::zkill; }

struct NodeChange {
  uint64_t number = 0;  // Place::change
  Cause cause = Cause::set;
  std::string_view key;
  std::string_view value;
  LARCH_FIELDS(number, cause, key, value)

  bool removes() const { return cause == Cause::kill || cause == Cause::zkill; }
  std::string_view verb() const { return cause == Cause::kill ? "kill" : removes() ? "zkill" : "set"; }
  bool is_related_to(const Key& root) const {
    return key.starts_with(root.bytes) || root.bytes.starts_with(key);
  }
  // Whether it can change one of these subtrees.
  bool touches(const std::vector<Key>& roots) const {
    return std::ranges::any_of(roots, [this](const Key& root) {
      return cause == Cause::kill ? is_related_to(root) : key.starts_with(root.bytes);
    });
  }
};

// What only operators are told of a transaction.
struct Author {
  wire::Owner owner;
  Key source;  // Of a merge.
  LARCH_FIELDS(owner, source)
};

// Some consecutive changes of one transaction. One with none says only that the log has come so far.
struct Piece {
  static constexpr size_t kFullBytes = 64 << 10;  // It ends with the change that passes this.

  Position through;
  std::chrono::microseconds time{};  // As in state::Stamp.
  std::chrono::microseconds doubt{};
  SessionId session;
  std::string_view author;   // Encoded, or empty.
  std::string_view changes;  // End to end.
  LARCH_FIELDS(through, time, doubt, session, author, changes)
  LARCH_ADDED_FIELDS()  // 0.9.0 wrote two, which are skipped.

  Place place_of(const NodeChange& change) const {
    return {through.place.entry, through.place.input, change.number};
  }
};
using OnPiece = std::function<void(const Piece&)>;

// For records that are packed end to end. Throws codec::Malformed.
template <class Record, class Visit>
void for_each(std::string_view packed, const Visit& visit) {
  for (codec::Decoder decoder(packed); !decoder.done();) visit(decoder.next<Record>());
}

// A merge that is too large for the applying thread to read. It leaves a view of the source instead.
struct LargeMerge {
  size_t offset = 0;    // Where its nodes belong among the batch's pieces.
  std::string heading;  // A Piece with no changes, just before the first.
  Cause cause = Cause::merge;
  Merge merge;
  std::shared_ptr<Reader> tree;
  size_t memory = 0;
  // Of a transaction's purge, in place of the merge and its tree. It visits each kill.
  std::function<void(const std::function<void(Cause, std::string_view key)>&)> kills;
};

// What some consecutive entries changed. The last piece of each is through the whole entry.
struct Batch {
  Index first;
  Index last;
  std::string pieces;
  std::vector<LargeMerge> merges;

  size_t memory() const;
  // Any thread's call. It passes over large merges that lie outside the roots.
  void for_each_piece(const OnPiece& visit, const std::vector<Key>& roots = {Key()}) const;
};

}  // namespace larch::feed
