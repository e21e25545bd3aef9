#include "gateway/common/processes.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "base/log.h"
#include "net/descriptor.h"

namespace larch::gateway {

namespace fs = std::filesystem;

Processes::Processes(fs::path notes) : notes_(std::move(notes)) {
  std::error_code none;
  for (const fs::directory_entry& note : fs::directory_iterator(notes_, none)) {
    Name name = 0;
    Name family = 0;
    char dot = 0;
    if (!(std::istringstream(note.path().filename()) >> name >> dot >> family)) continue;
    const auto [entry, added] = known_.try_emplace(name, Entry{.family = family, .stakes = 1});
    entry->second.process->expired = true;
    if (added) departed_.push_back(name);
  }
}

std::shared_ptr<Process> Processes::find_or_add(Name name, Name family) {
  const auto [entry, added] = known_.try_emplace(name, Entry{.family = family});
  const std::shared_ptr<Process>& process = entry->second.process;
  if (!added && process->sessions.empty()) std::erase(departed_, name);
  if (added && family != kNoFamily) {
    process->expired = std::ranges::any_of(known_, [&](const auto& other) {
      return other.second.family == family && other.second.process->expired;
    });
  }
  return process;
}

void Processes::note_stake(Name name) {
  if (known_.at(name).stakes++ > 0) return;
  ::mkdir(notes_.c_str(), S_IRWXU);
  const fs::path note = note_of(name);
  if (net::Descriptor(::open(note.c_str(), O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR))) return;
  const std::string cause = std::generic_category().message(errno);
  if (!std::exchange(has_complained_, true)) log::warning("can't make {}: {}", note.string(), cause);
}

void Processes::note_no_stake(Name name) {
  Entry& entry = known_.at(name);
  if (!entry.process->expired && --entry.stakes == 0) erase_note(name);
}

void Processes::note_exit(Name name) {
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
  departed_.push_back(name);
  for (; departed_.size() > kMaxDeparted; departed_.pop_front()) forget(departed_.front());
}

fs::path Processes::note_of(Name name) const {
  return notes_ / fmt::format("{}.{}", name, known_.at(name).family);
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
