#pragma once

#include <deque>
#include <vector>

#include "base/time.h"
#include "consensus/raft.h"

namespace larch::server {

// Of this server's log, to an archive or to a server that is catching up.
Index last_entry_to_give(const consensus::Raft& raft);

// Brings a store that is behind the start of the leader's log up to it, with committed entries that other
// members have kept. To Raft it is a fetch of a snapshot. The host does the asking and the applying.
class CatchUp {
 public:
  enum class End {
    install,  // The store has moved, far enough or not. Flush it, and only then tell Raft.
    copy,     // Nobody has the next entry.
    give_up,  // Nobody answers, which is no reason to copy everything. Or a copy would go too far.
  };

  // The best source first. Those that are silent are waited for until `patience` has passed without progress.
  CatchUp(Instant now, consensus::EntryId store, const consensus::FetchSnapshot& fetch,
          const std::vector<ServerId>& sources, Duration patience);

  // Whom to ask for committed entries from position() on, that one included. None once it has ended.
  ServerId source() const { return sources_.empty() ? ServerId{} : sources_.front(); }
  Index position() const { return position_.index; }
  End end() const;

  // The answer, which is empty if the source lacks them. Returns those to apply.
  std::vector<consensus::Entry> on_entries(Instant now, std::vector<consensus::Entry> entries, bool has_more);
  void on_silence(Instant now, Duration most_patience = Duration::max());

 private:
  const Index began_at_;
  const Index at_least_;
  const bool ends_there_;
  const Duration patience_;
  consensus::EntryId position_;
  Instant progress_;
  size_t silences_ = 0;  // Since then.
  std::deque<ServerId> sources_;
  std::vector<ServerId> lacking_;  // At this position.
};

}  // namespace larch::server
