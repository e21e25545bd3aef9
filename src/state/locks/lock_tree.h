#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "state/locks/chain.h"
#include "state/locks/lock_rows.h"
#include "state/locks/patience.h"
#include "state/sessions/shares.h"

// The tree of names that are held or awaited, with their ancestors. Each node lists who holds it, who holds
// something below it, and likewise who waits. So every question about a name is answered on the way from it
// to the root. How this is arranged decides no answer.
namespace larch::state {

struct Holder;
struct LockNode;
struct Wait;

// How a lock stands to a node: its mode, and whether it is on a descendant.
enum Kind : uint8_t { exclusive_here, shared_here, exclusive_below, shared_below };
inline constexpr std::array kKinds{exclusive_here, shared_here, exclusive_below, shared_below};

constexpr Kind here(LockMode mode) { return mode == LockMode::shared ? shared_here : exclusive_here; }
constexpr Kind below(LockMode mode) { return mode == LockMode::shared ? shared_below : exclusive_below; }
constexpr LockMode mode_of(Kind kind) {
  return kind == shared_here || kind == shared_below ? LockMode::shared : LockMode::exclusive;
}
// Those that conflict with a lock on the node itself, or else on a descendant.
std::span<const Kind> kinds_against(LockMode mode, bool is_its_node);

// What some names take up.
struct LockLoad {
  static LockLoad of(std::string_view name);
  LockLoad& operator+=(const LockLoad& more);
  LockLoad& operator-=(const LockLoad& less);
  bool operator==(const LockLoad&) const = default;
  size_t work() const;  // Of adding or removing them, in the units of Options.

  size_t names = 0;
  size_t bytes = 0;
  size_t nodes = 0;  // The names and their ancestors.
};

// A sum of loads, each of which also counts in its session's share.
class ChargedLoad {
 public:
  explicit ChargedLoad(Shares& shares) : shares_(shares) {}
  void add(SessionId session, const LockLoad& load);
  void remove(SessionId session, const LockLoad& load);
  const LockLoad& sum() const { return sum_; }

 private:
  Shares& shares_;
  LockLoad sum_;
};

// One holder's lock on a node, or all its locks of one mode below that node, which `count` then counts.
struct Stake : HoldRow {
  Holder* holder = nullptr;
  LockNode* node = nullptr;
  Kind kind = exclusive_here;
  bool is_set_aside = false;
  uint32_t held_before = 0;  // How many locks its holder had then. For the Referee, and not replicated.
  Link<Stake> in_node;
  Link<Stake> in_holder;  // These two only for a lock.
  Link<Stake> in_table;
};

// One session's locks. When they end together only `ending` is set, and searches pass over them.
struct Holder {
  Stake* stake(const LockNode& node, Kind kind);

  HolderKey key;
  std::optional<Ending> ending;
  LockLoad load;
  absl::node_hash_map<std::pair<const LockNode*, Kind>, Stake> stakes;
  Chain<Stake, &Stake::in_holder> holds;        // The oldest first.
  absl::flat_hash_set<const Stake*> obstacles;  // Those for which a wait is parked.
  Wait* wait = nullptr;
};

// A wait, in one of a node's lists.
struct Spot {
  Wait* wait = nullptr;
  LockNode* node = nullptr;
  Link<Spot> link;
};
using Spots = Chain<Spot, &Spot::link>;

// Waits that one node holds up in the same way. While the first can't go on, only a holder among them can.
struct Group {
  enum class How : uint8_t { passing_through, in_turn, out_of_turn };

  LockMode mode = LockMode::exclusive;
  How how = How::passing_through;
  bool of_lists = false;
  bool yields_to_berths = false;
  auto operator<=>(const Group&) const = default;
};

struct Wait : WaitRow {
  bool is_list() const { return names.size() > 1; }
  const Key& name() const { return names[position]; }  // At which it stands.
  LockNode& node() const { return *wanted[position].node; }

  Holder* holder = nullptr;               // Its session's locks, which don't change while it waits.
  absl::InlinedVector<Spot, 1> wanted;    // One for each name.
  absl::InlinedVector<Spot, 3> standing;  // One for node(), and each of its ancestors.
  LockNode* parked_at = nullptr;
  Group group;
  Link<Wait> by_arrival;
  Link<Wait> among_suspects;
  std::optional<Patience> patience;  // The Referee's, and not replicated.
};

struct Berth : BerthRow {
  SessionId session;
};

// Of a node that a wait or a berth has, or has a descendant of.
struct LockQueue {
  // Of those that conflict with a lock on the node itself, or else on a descendant.
  bool has_berth_before(Ticket ticket, bool is_its_node) const {
    return (!berths_here.empty() && berths_here.begin()->first < ticket) ||
           (is_its_node && !berths_below.empty() && *berths_below.begin() < ticket);
  }

  Spots wanted;                  // Every wait that has this name, wherever it stands.
  size_t wanted_for_berths = 0;  // Of those.
  size_t wanted_here_or_below = 0;
  absl::btree_map<Ticket, const Berth*> berths_here;
  absl::btree_set<Ticket> berths_below;
  std::array<Spots, kKinds.size()> standing;  // By ticket.
  absl::btree_map<std::pair<Group, Ticket>, Wait*> parked;
  // For the Referee: when a wait for this name, or for a descendant, last gave up insisting.
  ClusterTime relented_here{};
  ClusterTime relented_below{};
};

struct LockNode {
  using Children = std::map<std::string, LockNode, std::less<>>;
  using Stakes = Chain<Stake, &Stake::in_node>;

  bool is_root() const { return parent == nullptr; }
  std::string name() const;
  // The oldest stake that has not ended, and is not that holder's. It sets ended ones aside.
  Stake* first_live(Kind kind, const Holder* but_for = nullptr);
  // The next such after one.
  Stake* next_live(const Stake& after) { return live_from(after.in_node.next, nullptr); }
  void add(Stake& stake);
  void remove(Stake& stake);

  LockNode* parent = nullptr;
  Children::iterator in_parent;
  Children children;
  std::array<Stakes, kKinds.size()> stakes;
  std::array<Stakes, kKinds.size()> expired;  // Those set aside that leave a warning.
  size_t stake_count = 0;
  std::unique_ptr<LockQueue> queue;

 private:
  Stake* live_from(Stake* stake, const Holder* but_for);
};

// Where a name is in the tree: at its own node, or else below that of its nearest ancestor.
struct Place {
  LockNode* node = nullptr;
  bool is_exact = true;

  // Calls `test(node, kind)` for each kind of lock that conflicts with one here, until it returns true.
  template <class Test>
  bool any_against(LockMode mode, Test test) const {
    for (LockNode* at = node; !at->is_root(); at = at->parent) {
      for (const Kind kind : kinds_against(mode, is_exact && at == node)) {
        if (test(*at, kind)) return true;
      }
    }
    return false;
  }
  // Whether the holder, if there is one, has a lock that conflicts with one here.
  bool is_barred_by(Holder* holder, LockMode mode) const;
  bool has_berth_before(Ticket ticket) const;  // One that overlaps it.
};

class LockTree {
 public:
  Place find(std::string_view name) const;
  LockNode& make(std::string_view name);
  // The same, with queues from there to the root. They last until as many calls of stop_wanting().
  LockNode& want(std::string_view name);
  static void stop_wanting(LockNode& node);
  // Removes the node and its ancestors, as far as nothing uses them.
  static void prune(LockNode& node);
  LockNode& root() const { return *root_; }

 private:
  std::unique_ptr<LockNode> root_ = std::make_unique<LockNode>();
};

// Takes the global's name, or the next subscript, off the front.
std::string_view take_part(std::string_view& name);

}  // namespace larch::state
