#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "server/coherence/range_index.h"
#include "state/data/writes.h"

namespace larch::server {

// Recalled pieces of dictionaries, whose nodes their agents have kept, with every write there since. Those
// writes mend a piece for far less than it costs to read and send it again.
class Holes {
 public:
  // Takes the fill, which has no id yet, or says that it must wait.
  using Offer = absl::FunctionRef<bool(wire::Fill&)>;

  void add(AttachmentId attachment, wire::RangeId range, const Span& span);
  void on_applied(const state::Writes& writes);
  void offer(AttachmentId attachment, Offer take);
  void forget(AttachmentId attachment, const Span& span);
  void forget(AttachmentId attachment);

 private:
  struct Hole {
    RangeIndex::Entry entry;
    std::vector<Update> updates;
    size_t bytes = 0;
    uint64_t last_write = 0;
  };
  using OfAgent = std::map<wire::RangeId, Hole>;

  void erase_if(AttachmentId attachment, absl::FunctionRef<bool(Hole&)> goes);

  absl::flat_hash_map<AttachmentId, OfAgent> holes_;
  RangeIndex index_;
  uint64_t writes_ = 0;
};

}  // namespace larch::server
