#pragma once

#include <array>
#include <memory>
#include <mutex>

#include "fill/pointers.h"
#include "rights/rights.h"

namespace larch::server {

// What actions have needed on machines where they were new, by the records that they missed. So the next
// machine to miss one can fetch all the rest at once. It affects only speed. Any thread may call it.
class Itineraries {
 public:
  void add(fill::Itinerary itinerary);  // A malformed one is ignored.
  // The stops on which two of the last few that missed this record agree. Each is within the rights.
  std::vector<fill::Stop> after(const Key& missed, const RightsPtr& rights);

 private:
  using Stops = std::shared_ptr<const std::vector<fill::Stop>>;
  struct Slot {
    uint64_t record = 0;
    int worth = 0;                // Each use raises it, and each other record that wants the slot lowers it.
    std::array<Stops, 4> latest;  // The newest first.
  };

  std::mutex mutex_;
  std::vector<Slot> slots_{4096};  // By the record's hash.
};

}  // namespace larch::server
