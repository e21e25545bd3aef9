#include "wire/commands.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/overloaded.h"
#include "tree/spans.h"

namespace larch {
namespace {

void check_names(const std::vector<Key>& names) {
  if (names.empty()) throw Error(Status::invalid, "a lock call needs at least one name");
  if (names.size() > kMaxLockNames) {
    throw Error(Status::limit, fmt::format("a lock call takes at most {} names", kMaxLockNames));
  }
  for (const Key& name : names) check_lock_name(name);
}

}  // namespace

void check(const Command& command) {
  std::visit(
      Overloaded{[](const Update& update) { check(update); }, [](const Merge& merge) { check(merge); },
                 [](const Atomic& atomic) { check(atomic); },
                 [](const Lock& lock) {
                   check_names(lock.names);
                   if (lock.timeout && *lock.timeout < 0ms) {
                     throw Error(Status::invalid, "a lock's timeout can't be negative");
                   }
                 },
                 [](const Unlock& unlock) { check_names(unlock.names); }, [](const auto& /*plain*/) {}},
      command);
}

bool frees_locks(const Command& command) {
  return std::holds_alternative<Unlock>(command) || std::holds_alternative<UnlockAll>(command) ||
         std::holds_alternative<CloseSession>(command);
}

bool is_blind(const Command& command) {
  size_t bytes = 0;
  if (const auto* unlock = std::get_if<Unlock>(&command)) {
    for (const Key& name : unlock->names) bytes += name.bytes.size();
  } else if (const auto* set = std::get_if<Set>(std::get_if<Update>(&command))) {
    bytes = set->key.bytes.size() + set->value.size();
  } else if (!std::holds_alternative<UnlockAll>(command)) {
    return false;
  }
  if (bytes > kMaxBlindBytes) return false;
  try {
    check(command);
    return true;
  } catch (const Error&) {
    return false;
  }
}

std::vector<Span> spans_written(const Command& command) {
  std::vector<Span> spans;
  if (const auto* update = std::get_if<Update>(&command)) {
    spans.push_back(span_of(*update));
  } else if (const auto* merge = std::get_if<Merge>(&command)) {
    spans.push_back(Span::subtree(merge->destination));
  } else if (const auto* atomic = std::get_if<Atomic>(&command)) {
    for (const Update& step : atomic->updates) spans.push_back(span_of(step));
    // Or the leader would list each cached range of a global once for each step that kills it.
    return united(std::move(spans));
  }
  return spans;
}

}  // namespace larch
