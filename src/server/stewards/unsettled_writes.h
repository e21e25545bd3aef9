#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "server/coherence/write_index.h"
#include "state/entry.h"
#include "wire/cluster_messages.h"

namespace larch::server {

// On a steward: the writes by which its store may differ from the leader's, now or at any moment.
class UnsettledWrites {
 public:
  struct Write {
    state::AttachmentId writer;
    std::vector<Span> spans;
    Index settled_by{UINT64_MAX};  // A store that has applied this entry agrees with the leader's.
  };

  const Write& add(wire::NoticeId notice, Write write);
  const Write* find(wire::NoticeId notice) const;
  void settle(wire::NoticeId notice, Index applied);
  // Every write that had no notice is in the entries up to this one.
  void open(Index applied);
  // Those that are settled by `applied`, and the oldest of any beyond `most` or 128 MiB.
  void forget(Index applied, size_t most);

  // The rest are about a store that has applied that entry.
  bool knows_all(Index applied) const { return is_open_ && applied >= forgotten_; }
  std::vector<Span> over(const Span& span, Index applied) const;

 private:
  absl::flat_hash_map<wire::NoticeId, Write> writes_;
  WriteIndex<wire::NoticeId> index_;
  std::deque<wire::NoticeId> settled_;
  size_t settled_bytes_ = 0;
  Index forgotten_;
  bool is_open_ = false;
};

}  // namespace larch::server
