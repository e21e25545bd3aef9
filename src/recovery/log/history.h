#pragma once

#include <functional>

#include "feed/pieces.h"
#include "recovery/log/moment.h"
#include "tree/zwr.h"
#include "wire/session_messages.h"

// Questions about the past, answered from a folder of backups alone. Each throws std::runtime_error rather
// than pass over a damaged or missing piece. `scratch` is a folder with room for what the replayed entries
// wrote.
namespace larch::recovery {

struct Change {
  state::Stamp when;
  Index entry;
  SessionId session;
  wire::Owner owner;
  std::string what;          // In M's words, such as `kill ^PAT(7)`.
  std::string what_in_utf8;  // The same, with $ZCH for the bytes that are not.
};

void for_each_change(const feed::Piece& piece, const Key& root,
                     const std::function<void(const Change&)>& visit);

// Visits each write on, above or under `root` that took effect after the backup and up to the point, in
// order.
void list_changes(const Archive& archive, const Point& point, const Key& root, const storage::Path& scratch,
                  const std::function<void(const Change&)>& visit);

// The same for the writes that were archived before that backup, the first of its log. Without a backup
// nothing can be replayed, so it warns of changes that the archive lacks.
void list_changes_before(const Archive& archive, const Backup& first, const Key& root,
                         const std::function<void(const Change&)>& visit);

// Visits the operators' actions in the log in that folder, from that entry on, each once.
void list_acts(const storage::Path& folder, Index first, const std::function<void(const state::Act&)>& visit);

}  // namespace larch::recovery
