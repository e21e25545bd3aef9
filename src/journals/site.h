#pragma once

#include <map>

#include "journals/region.h"
#include "journals/triggered.h"

namespace larch::journals {

struct Transaction {
  Time time{};
  std::vector<Update> updates;
};

// Joins the regions' shares into whole transactions, in the order of each region.
class Site {
 public:
  using Regions = std::map<std::string, Region>;  // By database file.
  Site(Regions regions, Names left_out);

  // None if there is none for now. Throws std::runtime_error if the rest of one doesn't come.
  std::optional<Transaction> next();
  // Sets that must be stored with the transactions since the last call, after them.
  Values take_survivors();
  // The first region of which `test` gives that answer, or null.
  const Region* find(bool (Region::*test)() const, bool answer) const;
  const Regions& regions() const { return regions_; }

 private:
  using Head = std::pair<Region*, const Share*>;
  std::optional<Transaction> take_whole(const Head& first);
  void remember(const Region& region, const Share& share);
  RecentSets& recent_of(const Region& region);
  void note_wait_for(const Share& share);

  Regions regions_;
  TriggerOrder order_;
  std::map<const Region*, RecentSets> recent_;
  std::map<std::pair<const Region*, Key>, Time> kills_;  // The first of each since survivors were taken.
  std::vector<Head> heads_;
  std::vector<Region*> idle_;  // Looked at only now and then while others are busy.
  size_t until_next_look_ = 0;
  Instant waiting_since_ = kNever;
};

}  // namespace larch::journals
