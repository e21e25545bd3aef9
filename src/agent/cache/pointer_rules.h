#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <map>

#include "agent/cache/fill_policy.h"
#include "fill/pointers.h"

namespace larch::agent {

// A place where a program may have found the subscript of a record that it missed.
struct Pointer {
  std::string key;
  bool in_value = false;
  fill::Slot slot;
  fill::Affixes affixes;
};

// Each adds the first few places where the name stands. The record's own nodes are passed over.
void find_pointers_in_key(std::string_view key, const std::string& name, std::vector<Pointer>& found);
void find_pointers(const SortedNodes& nodes, std::string_view packed, const Key& record,
                   const std::string& name, std::vector<Pointer>& found);

// The rules that an agent has learnt from all its sessions, each from two misses.
//
// A rule pays for each record that it brings, once its source has been read. It earns four times as much when
// one is read, or missed. So about a quarter of what it brings gets read, or else it rests. Reports keep
// accounts of their own, since they read other parts of a record than a view does.
class PointerRules {
 public:
  struct Learnt {
    fill::Rule rule;
    uint64_t source_file = 0;
    uint64_t file = 0;
    std::array<int, 2> credit{};  // Outside walks, and in them.
    int lean = 0;                 // Towards a record's last pointers, if above zero.
    uint32_t deepest = 0;         // The greatest rank in the last few `uses`.
    uint32_t uses = 0;
    size_t bytes_a_lead = 1 << 10;  // With all that it leads to, of late.
  };
  // A rule that leads to a missed record.
  struct Reason {
    Learnt* learnt = nullptr;
    std::string pointer;
    std::string earlier;  // The other example, if the rule has only now been learnt.
  };

  explicit PointerRules(FillPolicy& policy) : policy_(policy) {}

  // False for most misses in a file that no pointers have lately led to.
  bool is_worth_a_search(uint64_t file);
  // Learns at most one rule, and prefers the first pointers. The reasons last until the next call.
  std::vector<Reason> on_miss(const Key& record, uint64_t file, std::vector<Pointer> pointers);

  Learnt* find(uint32_t id);
  void charge(const fill::Origin& origin, int records = 1);
  void on_needed(const fill::Origin& origin);
  // A report often wants only a name from each chart. So walks fetch heads, which grow once that is too
  // little.
  void on_head_outgrown(const fill::Origin& origin);
  bool is_head_outgrown(const fill::Origin& origin) const;
  // How many more records it may bring.
  int allowance(const Learnt& learnt, bool in_walk) const;
  // Those that may be followed from records of these files, and from the records that they lead to.
  std::vector<fill::Rule> reachable_from(std::vector<Key> files, bool in_walk,
                                         bool even_resting = false) const;

 private:
  struct Example {
    Key record;
    std::vector<Pointer> pointers;
  };
  struct Target {
    std::deque<Example> examples;  // The latest misses.
    uint32_t failures = 0;         // Searches in a row. Each doubles the misses before the next.
    uint32_t misses_to_ignore = 0;
  };

  uint64_t file_of(const Pointer& pointer) const { return policy_.place_of(pointer.key).file; }
  Learnt* rule_like(const Pointer& pointer, uint64_t file);
  const Pointer* example_like(const Pointer& pointer, const Key& record, const Target& target) const;
  Learnt& add(const Pointer& pointer, const Key& record, uint64_t file);

  FillPolicy& policy_;
  std::map<uint32_t, Learnt> rules_;
  uint32_t last_id_ = 0;
  absl::flat_hash_map<uint64_t, Target> targets_;
};

}  // namespace larch::agent
