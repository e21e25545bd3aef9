#pragma once

#include <map>

#include "journals/records.h"

namespace larch::journals {

using Values = std::map<Key, std::string>;

// The nodes that one region has lately set, and still has.
class RecentSets {
 public:
  // It will be given every update from that time on.
  explicit RecentSets(Time from) : from_(from) {}

  void add(const Update& update, Time time);
  void forget_older(Time now);
  bool reaches(Time time) const { return from_ <= time; }
  void copy(const Key& root, Values& into) const;

 private:
  struct Stored {
    Time time{};
    std::string value;
  };

  Time from_;
  size_t added_bytes_ = 0;  // Since it last forgot any.
  std::map<Key, Stored> nodes_;
};

}  // namespace larch::journals
