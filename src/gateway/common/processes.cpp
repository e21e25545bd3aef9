#include "gateway/common/processes.h"

#include <fcntl.h>
#include <sys/stat.h>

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
    Name region = 0;
    char dot = 0;
    if (!(std::istringstream(note.path().filename()) >> name >> dot >> region)) continue;
    Entry& entry = known_[name];
    entry.locked_regions.insert(region);
    if (!std::exchange(entry.from_earlier_start, true)) departed_.push_back(name);
  }
}

std::shared_ptr<Process> Processes::find_or_add(Name name) {
  const auto [entry, added] = known_.try_emplace(name);
  if (!added && entry->second.process->sessions.empty()) std::erase(departed_, name);
  return entry->second.process;
}

// GT.M tells a program that its locks are gone only when it finds their own region's connection broken.
void Processes::note_opening(Name name, Name region) {
  Entry& entry = known_.at(name);
  if (!std::exchange(entry.from_earlier_start, false)) return;
  if (entry.locked_regions == std::multiset{region}) return erase_notes(name);
  entry.process->expired = true;
}

void Processes::note_locking(Name name, Name region) {
  known_.at(name).locked_regions.insert(region);
  ::mkdir(notes_.c_str(), S_IRWXU);
  const fs::path note = note_of(name, region);
  if (net::Descriptor(::open(note.c_str(), O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR))) return;
  const std::string cause = std::generic_category().message(errno);
  if (!std::exchange(has_complained_, true)) log::warning("can't make {}: {}", note.string(), cause);
}

void Processes::note_unlocked(Name name, Name region) {
  Entry& entry = known_.at(name);
  if (entry.process->expired || !entry.locked_regions.extract(region)) return;
  std::error_code never_made;
  if (!entry.locked_regions.contains(region)) fs::remove(note_of(name, region), never_made);
}

void Processes::release(Name name) {
  const Entry& entry = known_.at(name);
  if (!entry.process->sessions.empty()) return;
  if (!entry.process->expired && !entry.from_earlier_start) return forget(name);
  departed_.push_back(name);
  for (; departed_.size() > kMaxDeparted; departed_.pop_front()) forget(departed_.front());
}

fs::path Processes::note_of(Name name, Name region) const {
  return notes_ / fmt::format("{}.{}", name, region);
}

void Processes::erase_notes(Name name) {
  std::error_code never_made;
  for (const Name region : std::exchange(known_.at(name).locked_regions, {}))
    fs::remove(note_of(name, region), never_made);
}

void Processes::forget(Name name) {
  erase_notes(name);
  known_.erase(name);
}

}  // namespace larch::gateway
