#pragma once

#include <deque>
#include <optional>

#include "base/threads/mutex.h"
#include "base/time.h"
#include "feed/pieces.h"
#include "storage/files/file.h"
#include "storage/files/file_age.h"

// A folder of changes, on a server or in an archive. Each file is named for the place after which it begins,
// and counts only up to where the next does. There may be gaps, and damage just makes one.
namespace larch::feed {

struct Segment {
  storage::Path path;
  Place after;
  std::optional<Place> next;  // Where the next begins.
  uint64_t serial = 0;        // Tells it from an earlier file of the same name.

  // Visits the pieces that end at `from` or later, until `visit` returns false. It starts at the frame at
  // `offset`, and leaves that at the last frame that it read. Returns the place through which it has looked.
  Place read(Place from, uint64_t& offset, const std::function<bool(const Piece&)>& visit) const;
};

struct OutOfOrder : std::runtime_error {
  using runtime_error::runtime_error;
};

// One thread writes, and any may do the rest. Failures are std::system_error, and after any but EIO the call
// may be made again.
class Files {
 public:
  static constexpr uint64_t kFileBytes = 4 << 20;

  explicit Files(storage::Path folder);

  // What follows replaces all that is after this place. It comes before the first add.
  void begin_after(Place place);
  void add(const Piece& piece);  // Throws OutOfOrder.
  void write();                  // Lets readers see what has been added.

  void sync();  // Makes durable what has been written.
  // These spare the last file.
  void trim(uint64_t most_bytes, Duration longest, Instant now = BootClock::now());
  void drop_before(Place place);

  // The one that has the piece around this place, if any has.
  std::optional<Segment> around(Place place) const;
  std::optional<Segment> first_from(Place place) const;
  uint64_t bytes() const;
  Duration age() const;  // Of the oldest file's end.

 private:
  struct Listed {
    Place after;
    uint64_t serial = 0;
    uint64_t bytes = 0;
    storage::FileAge age;
  };

  storage::Path path_of(Place after) const;
  size_t count_before(Place place) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::optional<Segment> segment_at(size_t at) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void drop_oldest_while(const std::function<bool(const Listed& oldest, Place end, uint64_t bytes)>& is_due);

  const storage::Path folder_;
  mutable Mutex mutex_;  // Never held across I/O.
  std::deque<Listed> listed_ ABSL_GUARDED_BY(mutex_);
  uint64_t bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::shared_ptr<const storage::File> file_ ABSL_GUARDED_BY(mutex_);
  // The writer's.
  uint64_t last_serial_ = 0;
  uint64_t offset_ = 0;
  uint64_t expanded_ = 0;
  Place after_;
  Instant begun_;
  std::string unwritten_;
  Place through_;
};

}  // namespace larch::feed
