#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "state/data/overlay.h"
#include "state/ledger.h"

namespace larch::state {

// What a transaction in parts may write beyond a group.
inline constexpr size_t kMoreOutputInParts = 2 * kMaxCommitBytes;
// So that its reply fits in a frame.
inline constexpr size_t kMaxBytesOfSums = 15 << 20;

// A large transaction's increments, set pieces and set extracts of stored values. If there are too many for
// its commit's entry, they are *worked out ahead*, into hidden sets. Somebody else's write makes such a set
// *outdated*, and the commit applies only once none is.
class BlindUpdates {
 public:
  struct Node {
    std::vector<Update> updates;
    std::optional<Nodes> sums;  // From when it was last worked out. Not stored, so a restart forgets them.
  };
  using ByNode = absl::btree_map<std::string, Node>;

  BlindUpdates(const Options& options, Ledger& ledger, Overlay& pending, Key hidden)
      : options_(options), ledger_(ledger), pending_(pending), hidden_(std::move(hidden)) {}

  // These change only the memory.
  void add(Update update);
  void forget(const Span& span);
  void load_progress(const Rows& rows);

  const ByNode& by_node() const { return by_node_; }
  bool are_worked_ahead() const { return added_ > options_.commit_step.nodes; }
  size_t count_in(const std::vector<Span>& spans, size_t most) const;  // Of the nodes.

  bool outdate(const Span& written);  // False if it changes nothing.
  void join_if_scattered();           // Which outdates all.
  bool are_current() const { return outdated_.empty(); }
  // Those of the outdated nodes that come before `end`, as far as the budget goes. Throws Error at one that
  // can't be, which stays outdated.
  void work_out(Reader& tree, Budget budget, std::string_view end);
  std::vector<Key> first_outdated(size_t most) const;
  // Those of the increments, with no keys, while none is outdated. Throws Error if no reply could hold them.
  Nodes sums(Reader& tree);
  void erase_progress();

 private:
  struct RowKey {
    Key hidden;
    std::string end;
    LARCH_FIELDS(hidden, end)
  };
  struct Progress {
    size_t output = 0;     // The bytes of the values that are worked out.
    std::string position;  // Where that work goes on.
    LARCH_OPEN_FIELDS(output, position)
  };

  void check_output(size_t bytes) const;
  // Each returns the bytes that it read and wrote. The first also notes the node's sums.
  size_t apply(Node& node, std::optional<std::string>& value) const;
  size_t work_out(Reader& tree, ByNode::value_type& node);

  const Options& options_;
  Ledger& ledger_;
  Overlay& pending_;
  Key hidden_;
  ByNode by_node_;
  size_t added_ = 0;
  // Each span's beginning, by its end. No two overlap.
  absl::btree_map<std::string, std::string> outdated_;
  Progress progress_;
};

}  // namespace larch::state
