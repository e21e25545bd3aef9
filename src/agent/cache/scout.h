#pragma once

#include <list>

#include "agent/cache/trail.h"

namespace larch::agent {

// Watches one session's reads. When it has missed three records of a file, this looks for their subscripts in
// what it read before, and so finds the trail that it follows. It affects only speed, never an answer.
class Scout {
 public:
  // `bytes` is about the size of the file's records.
  using Fetch = absl::FunctionRef<Trail::Outcome(const Key& record, size_t bytes)>;
  struct Seen {
    const Key& key;
    FillPolicy::Place place;
    bool walks = false;  // It asks for whatever key comes next.
    bool missed = false;
    cache::Position reached;  // In the last range that it needed.
  };

  void on_read(Instant now, Holdings& holdings, const Seen& read);
  bool is_on_trail() const { return followed_ != nullptr; }  // Whether that read followed one, or showed one.
  void fetch_ahead(Holdings& holdings, Fetch fetch);
  // The records that the last read's trail has fetched next, while `hand_over` takes them.
  void hand_over(Trail::HandOver hand_over);
  bool is_idle(Instant now) const;

 private:
  // The latest few.
  struct Positions {
    void add(cache::Position position);

    std::vector<std::pair<std::string, bool>> ring;
    size_t newest = 0;
  };
  struct File {
    uint64_t id = 0;
    Key root;
    std::vector<Key> missed;  // The last three records that no trail expected.
    size_t record_bytes = 0;  // Their mean, of late.
    Key last_expected;
    size_t misses_to_ignore = 0;
    size_t failures = 0;  // Searches in a row that found nothing.
    std::optional<Trail> trail;
  };

  void on_expected(Holdings& holdings, File& file, Key record);
  void on_miss(Holdings& holdings, File& file, Key record);
  std::vector<const cache::Range*> ranges_read(Holdings& holdings) const;
  std::optional<Trail> find_trail(Holdings& holdings, const File& file);
  File* parent_for(const File& file, const Pointer& pointer);

  // Apart, since one piece of an index serves for many records.
  Positions walked_;
  Positions read_;
  std::list<File> files_;      // Trails point to each other.
  Trail* followed_ = nullptr;  // By the last read.
  Instant read_at_;
};

}  // namespace larch::agent
