#include "gateway/common/processes.h"

#include <algorithm>
#include <sstream>
#include <utility>

#include "base/log.h"
#include "gateway/common/notes.h"
#include "gateway/common/stopped_processes.h"

namespace larch::gateway {

namespace fs = std::filesystem;

Processes::Processes(fs::path notes) : notes_(std::move(notes)) {
  std::error_code none;
  for (const fs::directory_entry& note : fs::directory_iterator(notes_, none)) {
    Name name = 0;
    Name family = 0;
    char dot = 0;
    std::istringstream words(note.path().filename());
    if (!(words >> name >> dot >> family)) continue;
    Sighting sighting{};
    if (!(words >> dot >> sighting.id >> dot >> sighting.started)) sighting = {};
    known_.try_emplace(name, Entry{.family = family, .sighting = sighting, .stakes = 1})
        .first->second.process->expired = true;
  }
  forget_the_ended();
}

std::shared_ptr<Process> Processes::find_or_add(Name name, Name family, Sighting sighting) {
  const auto [entry, added] = known_.try_emplace(name, Entry{.family = family, .sighting = sighting});
  const std::shared_ptr<Process>& process = entry->second.process;
  if (added && family != kNoFamily) {
    process->expired = std::ranges::any_of(known_, [&](const auto& other) {
      return other.second.family == family && other.second.process->expired;
    });
  }
  return process;
}

bool Processes::note_stake(Name name) {
  size_t& stakes = known_.at(name).stakes;
  if (stakes == 0 && !make_note(note_of(name))) return false;
  ++stakes;
  return true;
}

void Processes::note_no_stake(Name name) {
  Entry& entry = known_.at(name);
  if (!entry.process->expired && --entry.stakes == 0) erase_note(name);
}

void Processes::note_exit(Name name) {
  known_.at(name).has_exited = true;
  const Name family = known_.at(name).family;
  if (family == kNoFamily) return;
  for (auto& [other, entry] : known_) {
    if (entry.family != family || (other != name && !entry.process->sessions.empty())) continue;
    const fs::path note = note_of(other);
    entry.family = kNoFamily;
    std::error_code never_made;
    fs::rename(note, note_of(other), never_made);
  }
}

void Processes::release(Name name) {
  const Entry& entry = known_.at(name);
  if (!entry.process->sessions.empty()) return;
  if (!entry.process->expired) return forget(name);
  if (known_.size() >= next_sweep_) forget_the_ended();
}

// One that is out of sight, and said no goodbye, is kept for good.
void Processes::forget_the_ended() {
  constexpr size_t kLeast = 1024;
  std::vector<Name> ended;
  for (const auto& [name, entry] : known_) {
    const auto [id, started] = entry.sighting;
    if (entry.process->sessions.empty() &&
        (id != 0 ? status_of(id).started != std::to_string(started) : entry.has_exited))
      ended.push_back(name);
  }
  for (const Name name : ended) forget(name);
  next_sweep_ = std::max(kLeast, 2 * known_.size());
}

fs::path Processes::note_of(Name name) const {
  const Entry& entry = known_.at(name);
  const std::string stem = fmt::format("{}.{}", name, entry.family);
  const auto [id, started] = entry.sighting;
  return notes_ / (id == 0 ? stem : fmt::format("{}.{}.{}", stem, id, started));
}

void Processes::erase_note(Name name) {
  std::error_code never_made;
  fs::remove(note_of(name), never_made);
}

void Processes::forget(Name name) {
  if (known_.at(name).stakes > 0) erase_note(name);
  known_.erase(name);
}

}  // namespace larch::gateway
