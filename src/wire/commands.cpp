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

void check_batch(const Batch& batch) {
  check(Atomic{.updates = batch.updates});
  size_t names = 0;
  for (const Lock& lock : batch.locks) names += lock.names.size();
  for (const Unlock& unlock : batch.unlocks) names += unlock.names.size();
  if (names > 2 * kMaxLockNames) {
    throw Error(Status::limit, fmt::format("a batch takes at most {} lock names", 2 * kMaxLockNames));
  }
  for (const Lock& lock : batch.locks) check_names(lock.names);
  for (const Unlock& unlock : batch.unlocks) check_names(unlock.names);
  if (std::ranges::any_of(batch.updates,
                          [](const Update& each) { return std::holds_alternative<Increment>(each); }))
    throw Error(Status::invalid, "an increment can't be deferred");
}

}  // namespace

void check(const Command& command) {
  std::visit(
      Overloaded{[](const Update& update) { check(update); }, [](const Merge& merge) { check(merge); },
                 [](const Atomic& atomic) { check(atomic); }, [](const Batch& batch) { check_batch(batch); },
                 [](const Lock& lock) {
                   check_names(lock.names);
                   if (lock.timeout && *lock.timeout < 0ms) {
                     throw Error(Status::invalid, "a lock's timeout can't be negative");
                   }
                 },
                 [](const Unlock& unlock) { check_names(unlock.names); },
                 [](const RestoreWarning& warning) { check_names(warning.names); },
                 [](const auto& /*plain*/) {}},
      command);
}

bool is_valid(const Command& command) {
  try {
    check(command);
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool frees_locks(const Command& command) {
  return std::holds_alternative<Unlock>(command) || std::holds_alternative<UnlockAll>(command) ||
         std::holds_alternative<CloseSession>(command);
}

std::span<const Update> updates_of(const Command& command) {
  if (const auto* update = std::get_if<Update>(&command)) return {update, 1};
  if (const auto* atomic = std::get_if<Atomic>(&command)) return atomic->updates;
  if (const auto* batch = std::get_if<Batch>(&command)) return batch->updates;
  return {};
}

size_t conditions_in(const Command& command) {
  const auto* group = std::get_if<Atomic>(&command);
  return group == nullptr ? 0 : group->conditions.size();
}

std::vector<Span> spans_written(const Command& command) {
  if (const auto* merge = std::get_if<Merge>(&command)) return {Span::subtree(merge->destination)};
  std::vector<Span> spans;
  for (const Update& update : updates_of(command)) spans.push_back(span_of(update));
  // Or the leader would list each cached range of a global once for each step that kills it.
  return spans.size() > 1 ? united(std::move(spans)) : spans;
}

}  // namespace larch
