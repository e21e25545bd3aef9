#include "server/escrow/access.h"

#include "tree/reach.h"

namespace larch::server {

bool changes_one_key(const Command& command) {
  const auto* update = std::get_if<Update>(&command);
  return update != nullptr && !std::holds_alternative<Kill>(*update);
}

void add_accesses(const std::vector<Key>& lock_names, LockMode mode, std::vector<Access>& accesses) {
  const auto kind = mode == LockMode::shared ? Access::Kind::shared_lock : Access::Kind::exclusive_lock;
  for (const Key& name : lock_names) {
    if (Span span = Span::subtree(name); !span.empty()) accesses.push_back({kind, std::move(span)});
  }
}

std::vector<Access> accesses_of(const Command& command) {
  std::vector<Access> accesses;
  const auto add = [&accesses](Access::Kind kind, Span span) {
    if (!span.empty()) accesses.push_back({kind, std::move(span)});
  };
  for (const Update& update : updates_of(command)) {
    if (needs_old_value(update)) add(Access::Kind::read, span_of(update));
    add(Access::Kind::write, span_of(update));
  }
  if (const auto* group = std::get_if<Atomic>(&command)) {
    for (const Condition& condition : group->conditions) add(Access::Kind::read, span_of(condition));
  } else if (const auto* merge = std::get_if<Merge>(&command)) {
    // If it is large, a kill or a group in its source may be refused.
    add(Access::Kind::write, Span::subtree(merge->source));
    add(Access::Kind::write, Span::subtree(merge->destination));
  } else if (const auto* lock = std::get_if<Lock>(&command)) {
    add_accesses(lock->names, lock->mode, accesses);
  } else if (const auto* batch = std::get_if<Batch>(&command)) {
    for (const Lock& each : batch->locks) add_accesses(each.names, each.mode, accesses);
  }
  return accesses;
}

}  // namespace larch::server
