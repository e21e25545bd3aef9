#include "server/escrow/access.h"

#include "base/parts.h"
#include "base/planted.h"
#include "tree/transaction/reach.h"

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
  for_each_part<Condition>(command, [&](const Condition& each) { add(Access::Kind::read, span_of(each)); });
  for_each_part<Lock>(command, [&](const Lock& lock) { add_accesses(lock.names, lock.mode, accesses); });
  if (const auto* commit = std::get_if<Commit>(&command)) {
    // Its merges may reach beyond its cover, and have a kill or a group there refused.
    if (commit->parts > 0) add(Access::Kind::write, Span::subtree({}));
  } else if (const auto* merge = std::get_if<Merge>(&command)) {
    // If it is large, a kill or a group in its source may be refused.
    add(Access::Kind::write, Span::subtree(merge->source));
    add(Access::Kind::write, Span::subtree(merge->destination));
  }
  return accesses;
}

bool add_span_accesses(const Command& command, std::vector<Access>& accesses) {
  for (const Update& update : updates_of(command)) {
    if (removes(update)) accesses.push_back({Access::Kind::removal, span_of(update)});
  }
  const auto* commit = std::get_if<Commit>(&command);
  if (commit == nullptr || planted(Bug::keeper_ignores_reads)) return true;
  constexpr SpanBudget kMostSpans{128, 16 << 10};
  ReadSpans::Unpacked reads;
  try {
    reads = commit->reads.unpack();
  } catch (const Error&) {
    return false;
  }
  for (Span& span : coarsened(std::move(reads.keys.spans), kMostSpans))
    accesses.push_back({Access::Kind::read, std::move(span)});
  for (Span& span : coarsened(std::move(reads.occupied.spans), kMostSpans))
    accesses.push_back({Access::Kind::occupancy, std::move(span)});
  return true;
}

}  // namespace larch::server
