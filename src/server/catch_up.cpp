#include "server/catch_up.h"

#include "base/check.h"
#include "base/planted.h"

namespace larch::server {

// Beyond its last sync, the disk may hold entries that were since replaced.
Index last_entry_to_give(const consensus::Raft& raft) {
  if (planted(Bug::serve_uncommitted_log)) return raft.synced_index();
  return std::min(raft.commit_index(), raft.synced_index());
}

CatchUp::CatchUp(Instant now, consensus::EntryId store, const consensus::FetchSnapshot& fetch,
                 const std::vector<ServerId>& sources, Duration patience)
    : began_at_(store.index),
      at_least_(fetch.at_least),
      ends_there_(fetch.ends_there),
      patience_(patience),
      position_(store),
      progress_(now),
      sources_(sources.begin(), sources.end()) {}

std::vector<consensus::Entry> CatchUp::on_entries(Instant now, std::vector<consensus::Entry> entries,
                                                  bool has_more) {
  // The store's own entry comes first, and shows that the two have one history.
  if (entries.size() < 2 || (entries.front().id() != position_ && !planted(Bug::follow_other_history))) {
    lacking_.push_back(source());
    sources_.pop_front();
    return {};
  }
  entries.erase(entries.begin());
  if (ends_there_)
    std::erase_if(entries, [&](const consensus::Entry& entry) { return entry.index > at_least_; });
  LARCH_CHECK(!entries.empty());
  position_ = entries.back().id();
  progress_ = now;
  silences_ = 0;
  sources_.insert(sources_.end(), lacking_.begin(), lacking_.end());
  lacking_.clear();
  if ((!has_more || ends_there_) && position() >= at_least_) sources_.clear();
  return entries;
}

void CatchUp::on_silence(Instant now, Duration most_patience) {
  sources_.push_back(source());
  sources_.pop_front();
  if (++silences_ >= sources_.size() &&
      (now - progress_ >= std::min(patience_, most_patience) || position() >= at_least_))
    sources_.clear();
}

CatchUp::End CatchUp::end() const {
  if (position() >= (planted(Bug::hide_partial_catch_up) ? at_least_ : began_at_ + 1)) return End::install;
  return lacking_.empty() || ends_there_ ? End::give_up : End::copy;
}

}  // namespace larch::server
