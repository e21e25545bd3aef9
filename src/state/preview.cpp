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
  const Running merges = tables.merges.running();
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

}  // namespace larch::state
