#include "state/listings.h"

#include <algorithm>

namespace larch::state {
namespace {

void add_hold(const Tables& tables, const Hold& hold, std::vector<LockInfo>& locks) {
  const HoldRef& held = *hold.place_by_age;
  if (tables.locks.freed().contains(held.session)) return;
  locks.push_back({Key{*held.name}, held.mode, hold.count, held.session,
                   tables.sessions.at(held.session).identity.owner, tables.now - hold.since});
}

void add_wait(const Tables& tables, const Wait& wait, const std::string& name, std::vector<LockInfo>& locks) {
  locks.push_back({Key{name}, wait.mode, 0, wait.session, tables.sessions.at(wait.session).identity.owner,
                   tables.now - wait.since});
}

// Visits the members of the names that overlap `root`, from `after` to `last`. Once it has seen `most`, it
// stops and lowers `last`, which is empty for no bound.
template <class Names, class Visit>
void visit_page(const Names& names, const Key& root, const Key& after, Key& last, size_t most, Visit visit) {
  size_t seen = 0;
  const auto visit_all = [&](const std::string& name, const auto& members) {
    for (const auto& member : members) visit(name, *member.second);
    seen += members.size();
    return false;
  };
  if (after.empty() && !root.empty())
    any_above(names, std::string_view(root.bytes).substr(0, root.bytes.size() - 1), visit_all);
  auto at = after < root ? names.lower_bound(root.bytes) : names.upper_bound(after.bytes);
  for (; at != names.end() && at->first.starts_with(root.bytes) && (last.empty() || at->first <= last.bytes);
       ++at) {
    visit_all(at->first, at->second);
    if (seen >= most) last = {at->first};
  }
}

}  // namespace

std::vector<SessionInfo> list_sessions(const Tables& tables, SessionId after, size_t most) {
  std::vector<SessionInfo> page;
  const auto& live = tables.sessions.live();
  for (auto at = live.upper_bound(after); at != live.end() && page.size() < most; ++at) {
    const Session& session = *at->second;
    page.push_back({.id = session.id,
                    .owner = session.identity.owner,
                    .age = tables.now - session.identity.opened,
                    .lease_left = std::max(session.progress.deadline, tables.now) - tables.now,
                    .ending = session.progress.phase != Phase::open,
                    .locks = tables.locks.hold_count_of(session.id)});
  }
  return page;
}

LockPage list_locks(const Tables& tables, const Key& root, const Key& after, size_t most) {
  LockPage page;
  const LockIndex& index = tables.locks.index();
  for (const LockMode mode : kLockModes) {
    visit_page(index.holders()[mode], root, after, page.next, most,
               [&](const std::string& /*name*/, const Hold& hold) { add_hold(tables, hold, page.locks); });
    visit_page(index.queues()[mode], root, after, page.next, most,
               [&](const std::string& name, const Wait& wait) { add_wait(tables, wait, name, page.locks); });
  }
  if (!page.next.empty())
    std::erase_if(page.locks, [&](const LockInfo& lock) { return page.next < lock.name; });
  std::ranges::stable_sort(page.locks, [](const LockInfo& left, const LockInfo& right) {
    if (left.name != right.name) return left.name < right.name;
    return std::pair(left.count > 0, left.age) > std::pair(right.count > 0, right.age);
  });
  return page;
}

std::vector<LockInfo> list_oldest_locks(const Tables& tables, size_t most) {
  std::vector<LockInfo> locks;
  const LockIndex& index = tables.locks.index();
  size_t steps_left = most + kRowsInListing;  // Freed holds take steps too.
  for (const HoldRef& held : index.holds_by_age()) {
    if (locks.size() == most || steps_left-- == 0) break;
    add_hold(tables, *held.hold, locks);
  }
  const size_t holds = locks.size();
  for (const auto& [ticket, wait] : index.waits()) {
    if (locks.size() == holds + most) break;
    add_wait(tables, wait, wait.names.front().bytes, locks);
  }
  return locks;
}

}  // namespace larch::state
