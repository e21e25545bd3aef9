#include "server/transactions/lock_history.h"

#include "base/parts.h"

namespace larch::server {

void LockHistory::on_logged(InputNumber input, const wire::Request& request,
                            const std::optional<std::vector<Span>>& frees) {
  const WriteWindow::Writer session{request.session.id};
  const auto add = [&](const std::vector<Key>& names, bool is_kept) {
    if (names.size() > kMaxLockNames) return;
    for (const Key& name : names) (is_kept ? kept_ : freed_).add(input, session, Span::subtree(name), false);
  };
  const Command& command = request.command;
  for_each_part<Unlock>(command, [&](const Unlock& unlock) { add(unlock.names, false); });
  if (const auto* commit = std::get_if<Commit>(&command)) {
    for (const LockStep& step : commit->locks) {
      if (const auto* lock = std::get_if<Lock>(&step))
        add(lock->names, true);  // A brief one changes nothing.
    }
  } else {
    for_each_part<Lock>(command, [&](const Lock& lock) { add(lock.names, true); });
  }
  if (!frees_every_lock(command)) return;
  if (!frees || frees->size() > kMostFreedSpans)
    return freed_.add(input, session, {{kLocalLockMark}, Span::subtree({}).end}, false);
  for (const Span& span : *frees) freed_.add(input, session, span, false);
}

void LockHistory::take_back(InputNumber input) {
  freed_.take_back(input);
  kept_.take_back(input);
}

bool LockHistory::may_be_freed(SessionId session, const DatedSpans& names) {
  return freed_.check({FlatSpans(names), {}}, {session}, {}).settled.has_value();
}

bool LockHistory::may_be_kept(SessionId session, const DatedSpans& names) {
  return kept_.check({FlatSpans(names), {}}, {session}, {}).settled.has_value();
}

}  // namespace larch::server
