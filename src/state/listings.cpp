#include "state/listings.h"

#include <algorithm>

#include "state/jobs.h"
#include "state/locks/lock_table.h"

namespace larch::state {
namespace {

constexpr size_t kNodesPerRow = 8;

LockTable& table_of(const Tables& tables) {
  LockTable* table = tables.locks->table();
  if (table == nullptr) throw Error(Status::retry, "the state has yet to take this release's format");
  return *table;
}

LockInfo info_of(const Tables& tables, const Stake& hold, Key name) {
  const SessionId session = hold.holder->key.session;
  return {std::move(name),
          mode_of(hold.kind),
          hold.count,
          session,
          tables.sessions.at(session).identity.owner,
          tables.now - hold.since};
}

LockInfo info_of(const Tables& tables, const Wait& wait, Key name) {
  const SessionId session = wait.id.session;
  return {std::move(name),        wait.mode, 0, session, tables.sessions.at(session).identity.owner,
          tables.now - wait.since};
}

// It is listed as the wait that it ends.
LockInfo info_of(const Tables& tables, const Berth& berth, Key name) {
  return {std::move(name),
          LockMode::exclusive,
          0,
          berth.session,
          tables.sessions.at(berth.session).identity.owner,
          tables.now - berth.since};
}

// Goes through the tree in order, and fills one page.
struct Lister {
  // False once the page is full.
  bool visit(LockNode& node, const Key& name) {
    if (!name.empty() && after < name && !add(node, name)) return false;
    // On the way to `after` it skips what has been listed, and on the way to `root` all that is beside it.
    const Key& from = std::max(after, root);
    auto child = node.children.begin();
    if (name.contains(from) && name != from) {
      std::string_view rest = std::string_view(from.bytes).substr(name.bytes.size());
      child = node.children.lower_bound(take_part(rest));
    }
    for (; child != node.children.end(); ++child) {
      const Key below{name.bytes + child->first};
      if (!root.contains(below) && !below.contains(root)) break;
      if (!visit(child->second, below)) return false;
    }
    return true;
  }

  bool add(LockNode& node, const Key& name) {
    const size_t before = page.locks.size();
    for (const LockMode mode : {LockMode::exclusive, LockMode::shared}) {
      for (const Stake* hold = node.first_live(here(mode)); hold != nullptr; hold = node.next_live(*hold))
        page.locks.push_back(info_of(tables, *hold, name));
    }
    std::stable_sort(page.locks.begin() + static_cast<ptrdiff_t>(before), page.locks.end(),
                     [](const LockInfo& one, const LockInfo& other) { return one.age > other.age; });
    if (node.queue) {
      for (const auto& [ticket, berth] : node.queue->berths_here)
        page.locks.push_back(info_of(tables, *berth, name));
      const Wait* last = nullptr;  // A list may repeat a name.
      for (const Spot& spot : node.queue->wanted) {
        if (std::exchange(last, spot.wait) != spot.wait) page.locks.push_back(info_of(tables, *last, name));
      }
    }
    // Ancestors and ended locks take time too, though far less.
    if (page.locks.size() < most && ++nodes / kNodesPerRow < most) return true;
    page.next = name;
    return false;
  }

  const Tables& tables;
  const Key& root;
  const Key& after;
  const size_t most;
  LockPage page;
  size_t nodes = 0;
};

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
                    .silent = session.is_silent(),
                    .locks = tables.locks->hold_count_of(session.id),
                    .job = job_of(tables, session.id)});
  }
  return page;
}

LockPage list_locks(const Tables& tables, const Key& root, const Key& after, size_t most) {
  Lister lister{tables, root, after, most};
  lister.visit(table_of(tables).tree().root(), {});
  return std::move(lister.page);
}

std::vector<LockInfo> list_oldest_locks(const Tables& tables, size_t most) {
  std::vector<LockInfo> locks;
  LockTable& table = table_of(tables);
  size_t steps_left = most + kRowsInListing;  // Ended holds take steps too.
  for (const Stake& hold : table.holds().by_age()) {
    if (locks.size() == most || steps_left-- == 0) break;
    if (!hold.holder->ending) locks.push_back(info_of(tables, hold, {hold.node->name()}));
  }
  const size_t holds = locks.size();
  for (const Wait& wait : table.waits().by_arrival()) {
    if (locks.size() == holds + most) break;
    locks.push_back(info_of(tables, wait, wait.name()));
  }
  return locks;
}

}  // namespace larch::state
