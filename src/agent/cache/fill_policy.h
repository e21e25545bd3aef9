#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "agent/cache/reach.h"
#include "base/time.h"
#include "tree/operations.h"

namespace larch::agent {

// Decides which misses are worth a range, and how wide. It affects only speed, never an answer.
//
// Each global has an account, in round trips: fills and recalls cost, and hits earn. A global in debt gets a
// fill only now and then, or for a session that keeps reading one subtree, as the view of a chart does.
class FillPolicy {
 public:
  // Names the accounts that a read or a range belongs to: its global, and its first subscript's subtree.
  struct Place {
    uint64_t global = 0;
    uint64_t subtree = 0;
    static Place of(std::string_view key);
  };
  struct Miss {
    SessionId session;
    Place place;
    uint32_t streak = 0;
    bool in_subtree = true;  // False if the read steps from one subtree to another.
    uint32_t subtrees = 1;   // Of this global, that the reads of its batch name.
  };
  struct Plan {
    bool wide = false;          // Bounded by the global, not the subtree.
    bool free = false;          // Not charged to the account.
    bool copy_at_once = false;  // Without waiting for a streak, which would cost the client a hop.
    uint32_t budget = 0;
    bool borrowed = false;  // Bounded by a lock's name, and given back with the first write to it.
    Reach::Cut cut;
  };

  explicit FillPolicy(const Reach::Options& reach);

  // Returns how many different keys of this subtree the session has now read in a row.
  uint32_t on_read(SessionId session, Place place, const Key& key);
  void on_write(Instant now, SessionId session, Place place);

  // For a lock on a name that isn't held. A plan, if such locks are followed by several reads, or by one of
  // the very node that they name.
  std::optional<Plan> plan_for_lock(SessionId session, Place place, const Key& name);
  std::optional<Plan> plan(Instant now, const Miss& miss, bool cache_has_room);
  bool is_calm(Instant now, Place place);  // Whether its global is seldom written.
  void on_fill(Place place, const Plan& plan, size_t bytes, size_t subtree_bytes);
  void on_useless_fill(Place place);
  void on_hit(Place place, size_t bytes);
  // Hits on a client's copy aren't seen here, so the reads that earned the copy stand for them.
  void on_copy(Place place, size_t bytes);
  void on_recall(Instant now, Place place, bool was_used);
  Reach& reach(Place place) { return account(place).reach; }

 private:
  struct Account {
    int64_t credit = 0;
    uint32_t misses = 0;
    uint32_t wide_fills_left = 0;
    uint32_t subtree_fills = 0;
    size_t subtree_bytes = 0;  // A moving average.
    uint32_t heat = 0;         // Writes and recalls, halved every second.
    Instant cooled_at;
    uint32_t locks_read = 0;  // Falls with each lock, and rises faster if its session reads on under it.
    uint32_t locked_nodes_read = 1;  // Likewise, if it reads the node that it named.
    Reach reach;
  };
  struct Streak {
    uint64_t subtree = 0;
    uint64_t key = 0;
    uint32_t length = 0;
    uint32_t scattered = 0;  // Subtrees missed in quick succession.
    Instant missed_at;
    bool locked =
        false;  // The session has just locked `subtree`, and until its first read `key` is the name.
  };

  Account& account(Place place);
  Streak& streak(SessionId session, Place place);
  uint8_t& strikes(Place place) { return strikes_[place.subtree % strikes_.size()]; }
  bool is_scattering(Instant now, const Miss& miss);
  void on_reading_on(Streak& run, Place place);
  void strike(Place place);
  static void earn(Account& account, int64_t amount);
  static void warm_up(Account& account, Instant now);
  static uint32_t heat(Account& account, Instant now);

  const Account new_account_;
  absl::flat_hash_map<uint64_t, Account> accounts_;
  // Two fixed tables, indexed by hash. A collision costs at most a fill too many or too few.
  std::vector<Streak> streaks_;
  std::vector<uint8_t> strikes_;  // Fills of a subtree that were wasted in a row.
};

}  // namespace larch::agent
