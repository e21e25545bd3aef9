#pragma once

#include "feed/kept/files.h"
#include "recovery/copy/fingerprint.h"
#include "recovery/log/log_source.h"

// What the archived entries changed, kept beside them so that a look at one subtree needs no replay. The log
// alone is the record: whatever is missing or damaged here, a replay makes again.
namespace larch::recovery {

inline storage::Path changes_in(const storage::Path& log_folder) { return log_folder / "changes"; }

class ChangeArchiver {
 public:
  ChangeArchiver(const storage::Path& log_folder, LogSource& source)
      : files_(changes_in(log_folder)), source_(source) {}

  // Before the log gets the entries after `from` and up to `last`, whose fingerprint is `to`. It holds them
  // up for about a second at most, and fetches the rest with later ones.
  void keep_up(const Fingerprint& from, const Fingerprint& to, Index last);

 private:
  feed::Position start_for(const feed::Position& log_end) const;
  bool fetch_through(feed::Position end, Index last);
  void add(const feed::Piece& piece);

  feed::Files files_;
  LogSource& source_;
  std::optional<feed::Position> reached_;
  bool is_unbroken_ = false;  // The last file ends there.
  Instant next_try_;
};

// Visits, in order, the pieces between two places that touch the roots, or are of refusals. It searches on
// many cores. Returns where it stopped, which is before `through` if some are missing.
feed::Place search_changes(const feed::Files& files, feed::Place after, feed::Place through,
                           const std::vector<Key>& roots, const feed::OnPiece& visit);
// None if the piece at that place is missing.
std::optional<uint64_t> epoch_at(const feed::Files& files, feed::Place place);

}  // namespace larch::recovery
