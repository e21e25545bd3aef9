#include "storage/folder_layout.h"

#include <algorithm>

namespace larch::storage::layout {
namespace fs = std::filesystem;

std::set<Path> named_in(const Path& folder, std::string_view prefix) {
  std::set<Path> found;
  for (const auto& entry : fs::directory_iterator(folder)) {
    if (entry.path().filename().string().starts_with(prefix)) found.insert(entry.path());
  }
  return found;
}

std::vector<Path> server_data_in(const Path& folder) {
  std::vector<Path> found;
  for (const char* name : {kIdentity, kLog}) {
    if (fs::exists(folder / name)) found.push_back(folder / name);
  }
  for (const Path& store : stores_in(folder)) found.push_back(store);
  return found;
}

// What was set aside earlier may be the last copy, unless a whole one has replaced it.
void set_aside(const Path& folder, const std::vector<Path>& parts) {
  const Path aside = folder / kSetAside;
  if (parts.empty()) return;
  if (fs::exists(aside / kReplaced)) fs::remove_all(aside);
  make_folder(aside);
  std::string suffix;
  const auto place_of = [&](const Path& part) { return aside / (part.filename().string() + suffix); };
  while (std::ranges::any_of(parts, [&](const Path& part) { return fs::exists(place_of(part)); }))
    suffix += '+';
  for (const Path& part : parts) rename_durably(part, place_of(part));
}

}  // namespace larch::storage::layout
