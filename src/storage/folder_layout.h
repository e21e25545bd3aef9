#pragma once

#include <set>

#include "base/codec.h"
#include "storage/files/sealed.h"

// What a data folder's files are called, and how they are found.
namespace larch::storage::layout {

inline constexpr const char* kIdentity =
    "identity";  // Written last and removed first: it vouches for the rest.
inline constexpr const char* kLog = "log";
inline constexpr const char* kParting = "parting";
inline constexpr const char* kParted = "parted";
inline constexpr const char* kListed = "listed";
inline constexpr const char* kOldCopy = "old-copy";  // A folder, with all that a parting sets aside.
inline constexpr const char* kTakenBack = "taken-back";
inline constexpr const char* kRevocations = "revoked";
inline constexpr const char* kRights = "rights";
inline constexpr const char* kChanges = "changes";
inline constexpr const char* kRoster = "roster";
inline constexpr const char* kSetAside = "damaged";
inline constexpr const char* kReplaced =
    "REPLACED";  // Among those files, once the server has caught up without them.
inline constexpr std::string_view kLostWritesPrefix = "lost-writes-";
inline constexpr std::string_view kStorePrefix = "store-";

std::set<Path> named_in(const Path& folder, std::string_view prefix);
// Oldest first, each followed by its fallbacks. Each installed checkpoint gets the next number, and only the
// newest counts.
inline std::set<Path> stores_in(const Path& folder) { return named_in(folder, kStorePrefix); }
std::vector<Path> server_data_in(const Path& folder);
void set_aside(const Path& folder, const std::vector<Path>& parts);

// For a file that can be made again.
template <class Record>
std::optional<Record> read_if_whole(const Path& file) {
  if (!exists(file)) return std::nullopt;
  try {
    return codec::decode<Record>(read_sealed(file));
  } catch (const Damaged&) {
    return std::nullopt;
  }
}

}  // namespace larch::storage::layout
