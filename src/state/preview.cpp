#include "state/preview.h"

#include "state/locks/lock_table.h"
#include "state/merges/merged_reader.h"
#include "state/transactions/commits.h"

namespace larch::state {

std::optional<Result> preview(Tables& tables, const wire::Request& request) {
  const Session* session = tables.sessions.find(request.session);
  if (session == nullptr || !session->is_served() || session->progress.waiting ||
      request.number <= session->progress.used)
    return std::nullopt;
  if (const auto* lock = std::get_if<Lock>(&request.command)) {
    const LockTable* locks = tables.locks->table();
    return locks != nullptr && locks->is_sure(session->id, *lock) ? std::optional(Result{}) : std::nullopt;
  }

  const auto* commit = std::get_if<Commit>(&request.command);
  if (commit != nullptr && !are_locks_sure(tables, session->id, *commit)) return std::nullopt;
  const auto* update = std::get_if<Update>(&request.command);
  const Running merges = tables.merges.running_for_tests({});
  MergedReader tree(tables.tree.pending(), merges);
  try {
    Result result = tables.tree.rehearse(commit != nullptr   ? group_of(Commit(*commit))
                                         : update != nullptr ? Atomic{.updates = {*update}}
                                                             : std::get<Atomic>(request.command),
                                         tree);
    if (!result.ok()) return std::nullopt;
    if (update == nullptr) return result;
    return Result{.value = std::string((*result.nodes.begin()).value)};
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::vector<TakenLock> find_taken(const Tables& tables, SessionId session,
                                  const std::vector<ClaimedLock>& locks) {
  std::vector<TakenLock> all;
  const LockTable* table = tables.locks->table();
  for (size_t position = 0; table != nullptr && position < locks.size(); ++position) {
    const Key& name = locks[position].name;
    const LockMode mode = locks[position].is_shared ? LockMode::shared : LockMode::exclusive;
    const bool is_brief = locks[position].is_brief;
    if (table->can_grant(session, {{name}, mode}, {.is_brief = is_brief})) continue;
    TakenLock& taken = all.emplace_back(TakenLock{position});
    const Place place = table->tree().find(name.bytes);
    place.any_against(mode, [&](LockNode& at, Kind kind) {
      const Stake* hold = at.first_live(kind, table->holds().of(session));
      if (hold != nullptr) taken = {position, hold->holder->key.session, tables.now - hold->since};
      return hold != nullptr;
    });
    const bool has_berth_wait =
        place.is_exact && place.node->queue && place.node->queue->wanted_for_berths > 0;
    taken.is_behind_berths = !table->has_berth(session) &&
                             (has_berth_wait || (!taken.holder && place.has_berth_before(Asker().ticket)));
    if (table->can_grant(session, {{name}, mode}, {.is_brief = is_brief, .leaves_warnings = true}))
      taken.held_for = Duration::max();
  }
  return all;
}

}  // namespace larch::state
