#pragma once

#include <atomic>
#include <map>

#include "extract/parser.h"
#include "journals/follower.h"

namespace larch::journals {

// Of a global's nodes, in whatever order they come: one that spans regions is extracted out of order.
struct Digest {
  uint64_t nodes = 0;
  uint64_t sum = 0;
  uint64_t runs = 0;  // Of rising keys, in files. Only with several can a node repeat.
  bool operator==(const Digest& other) const { return nodes == other.nodes && sum == other.sum; }
};
using Digests = std::map<std::string, Digest, std::less<>>;  // By name.

// Both count the nodes as they go, and throw std::runtime_error.
Digests digests_of_files(const std::vector<std::string>& paths, const extract::Hints& hints,
                         std::atomic<uint64_t>& nodes);
Digests digests_of_cluster(const std::function<Session()>& open_session, std::atomic<uint64_t>& nodes);

// Reads the files again for those globals, and counts only a node's last line, as a load does. It takes a
// pass for each `memory_bytes` that their lines' hashes fill.
Digests without_repeats(const std::vector<std::string>& paths, const extract::Hints& hints,
                        const Digests& globals, uint64_t memory_bytes);

}  // namespace larch::journals
