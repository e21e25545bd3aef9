#pragma once

#include <map>
#include <set>

#include "sim/diary.h"

namespace larch::sim {

// Sees in the log that no later call passes one that waits for the same name, or has a berth there. Only
// those may that the manual names: holders of an overlapping lock, lists, and waits that a ruling has
// excused.
class QueueWatch {
 public:
  explicit QueueWatch(Timeline& timeline) : timeline_(timeline) {}

  // For each entry, in this order.
  void begin_entry(bool is_in_order);
  void on_excused(const Diary& diary) { excused_.insert(diary.number); }
  void on_waits_returned();
  void on_gone(const Diary& diary) { places_.erase(diary.number); }
  void on_outcome(const Diary& diary, const Command& command, const Result& result,
                  const std::vector<Hold>& holds);
  void on_queued(const Diary& diary, const Lock& lock);

  bool has_berth(const Diary& diary) const;

 private:
  struct Place {
    Lock lock;
    uint64_t entry = 0;
    bool is_berth = false;  // Or else a wait.
    bool may_be_gone = false;
  };

  uint64_t entry_of(const Diary& diary, const Lock& lock) const;
  void check(const Diary& diary, const Lock& lock, bool is_brief, const std::vector<Hold>& holds);

  Timeline& timeline_;
  uint64_t entry_ = 0;
  bool is_in_order_ = true;
  std::map<uint32_t, Place> places_;  // By Diary::number.
  std::set<uint32_t> excused_;
};

}  // namespace larch::sim
