#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "tree/reader.h"

namespace larch {

// Reads of live data, in order, each stored as its difference from the one before.
class ReadList {
 public:
  void add(const Read& read);
  const std::string& packed() const { return packed_; }
  size_t size() const { return size_; }

  // Gives checked reads. Throws Error if they are malformed, or more than `most`.
  static std::vector<Read> unpack(std::string_view packed, size_t most);

 private:
  std::string packed_;
  std::string last_key_;
  size_t size_ = 0;
};

inline constexpr size_t kMaxProofReads = 2048;
inline constexpr size_t kMaxShortProofBytes = 24 << 10;
inline constexpr size_t kMaxProofBytes = 256 << 10;
inline constexpr size_t kMaxProvenBytes = 256 << 10;  // Of the answers.

// All that a small transaction read, so that a server that lacks the history can test it by value.
struct Proof {
  std::string reads;  // A ReadList.
  uint64_t hash = 0;  // Of the answers, in order.
  // In place of `reads`, beyond kMaxShortProofBytes. To an older release that is no proof, and no error.
  Since<7, std::string> long_reads;
  // From the leader, in order: the subtrees at whose edges the reader's rights end a Query.
  Since<7, std::vector<Key>> fences;
  LARCH_OPEN_FIELDS(reads, hash, long_reads, fences)

  static Proof of(const ReadList& list, uint64_t hash);
  const std::string& list() const { return reads.empty() ? long_reads.value : reads; }
  bool empty() const { return list().empty(); }
  // Replicas must agree on these two, so they can never change.
  static uint64_t hash_after(uint64_t hash, const Result& answer);
  static size_t bytes_of(const Result& answer);

  // Stops as soon as the answers are too long to be the same. Throws Error if it is malformed.
  bool holds(Reader& tree) const;
};

}  // namespace larch
