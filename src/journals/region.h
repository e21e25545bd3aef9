#pragma once

#include <vector>

#include "base/time.h"
#include "journals/generation.h"
#include "journals/recent_sets.h"

namespace larch::journals {

// How far a region has been followed.
struct Place {
  Time generation{};  // When that was created.
  uint32_t salt = 0;  // A recovery makes another of the same date.
  uint64_t next_number = 0;
};

// What one transaction, or one update outside any, did in one region.
struct Share {
  Time time{};
  uint64_t number = 0;
  uint64_t token = 0;
  uint32_t regions = 1;
  std::vector<Part> parts;
};

// A region's shares in order, from generation to generation. Its calls throw std::runtime_error.
class Region {
 public:
  // It reads no further than the generation that is at `path` when it gets there.
  // Without a place, it starts with the first update at or after `since`.
  Region(std::string path, Time since, std::optional<Place> place);
  static std::string database_of(const std::string& path);

  const Share* peek();  // Null if there is none for now.
  Share take();
  Place place() const { return {current_.header().created, current_.header().salt, next_number_}; }
  bool has_ended() const { return !is_whole_ && current_.has_ended() && current_.is_at(path_); }
  // As of the last peek that gave nothing. Any region is so for a moment, as it begins a generation.
  bool is_left_behind() const { return left_since_ != kNever; }
  bool is_abandoned() const { return is_abandoned_; }  // It has been so for longer.
  Time latest() const { return latest_; }              // Nothing before its place is later.
  // Reads the journals again, from that time up to its place.
  RecentSets sets_since(Time time) const;
  const std::string& path() const { return path_; }

 private:
  bool read_share();
  [[noreturn]] void fail_for_commit() const;
  void add(Record record);
  bool enter_next_generation();
  void note_left_behind(bool is_left);

  std::string path_;
  Time since_;
  Generation current_;
  uint64_t next_number_;
  Time latest_;
  std::optional<Share> share_;
  bool is_whole_ = false;
  Instant left_since_ = kNever;
  bool is_abandoned_ = false;
};

}  // namespace larch::journals
