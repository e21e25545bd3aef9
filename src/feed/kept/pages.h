#pragma once

#include "consensus/members/epoch.h"
#include "feed/kept/files.h"
#include "wire/feed_messages.h"

namespace larch::feed {

// Answers readers from a server's files. Thread-safe.
class Pages {
 public:
  enum class Authors { hidden, shown };

  explicit Pages(const Files& files) : files_(files) {}

  void set_epochs(const consensus::Epochs& epochs);
  // Waits for the disk, and never throws.
  wire::ChangesPage answer(const wire::WantChanges& wish, Authors authors);

 private:
  // Where a reader was left, so that its next page needs no search of the file.
  struct Spot {
    uint64_t serial = 0;
    uint64_t offset = 0;
    Place reached;
  };

  Piece oldest() const;
  bool read(Place from, const std::function<bool(const Piece&)>& visit);
  uint64_t offset_for(const Segment& segment, Place from);

  const Files& files_;
  Mutex mutex_;
  consensus::Epochs epochs_ ABSL_GUARDED_BY(mutex_);
  std::deque<Spot> spots_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace larch::feed
