#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/threads/workers.h"
#include "storage/files/file.h"
#include "storage/files/sync_writer.h"
#include "storage/log/log_format.h"

namespace larch::storage {

// One file of the log. It bypasses the page cache where the file system allows, so what is read is what
// the disk holds. One thread appends while any number read.
class Segment {
 public:
  // Opens a segment for reading; resume() allows appends.
  explicit Segment(const Path& path);
  // Gives the file at `spare` this header and its proper name.
  static std::shared_ptr<Segment> begin(const Path& spare, const SegmentHeader& header);
  static Path path_of(const Path& folder, uint64_t number);
  static std::optional<uint64_t> number_in(const Path& path);

  const Path& path() const { return file_.path(); }
  const SegmentHeader& header() const { return header_; }
  uint64_t size() const { return size_; }  // When it was opened.
  uint64_t end() const { return end_; }

  std::string read(Extent extent) const;
  // The result lies in `buffer`. Fresh memory for a whole segment takes longer to get than to fill.
  std::string_view read(Extent extent, std::string& buffer) const;
  // Syncs what is there, and lets the next frame go at `end`.
  void resume(uint64_t end);
  Extent append_and_sync(const Frame& frame, SyncWriter& writer);

 private:
  File file_;
  uint64_t size_;
  SegmentHeader header_;
  uint64_t end_ = kBlockBytes;
  std::string last_block_;  // The bytes before end_ in its block, which the next append writes again.
};

// Keeps one file ready to be the next segment, with all its blocks written already: a sync after
// overwriting them has no metadata to wait for. It reuses a retired segment if it can. Else it writes zeros,
// but slowly: a log that outruns them has large frames, which gain little, and needs all of its disk.
class Spare {
 public:
  Spare(const Path& folder, uint64_t full_size);
  ~Spare() { hurry(); }

  // A small file, made on the spot, for a new log.
  Path make_first();
  // Empty if none is ready. prepare() must follow, once the file has been moved away.
  std::optional<Path> take();
  // Has the one that is being filled made ready as it is.
  void hurry() { hurried_ = true; }
  // Segments double in size up to the full size, so that a small log stays small.
  void prepare(uint64_t current_size);
  // Segments retire in bursts, and freeing their blocks would hold up the disk. So up to `most_kept` wait to
  // be reused.
  void retire(const Path& segment, size_t most_kept);
  void move_away(const Path& segment, const Path& to);
  void wait_until_idle() { chores_.wait_until_idle(); }

 private:
  void fill(uint64_t size, Duration pause);

  const Path path_;
  const uint64_t full_size_;
  std::vector<Path> retired_;  // The chores' alone.
  std::atomic<bool> ready_ = false;
  std::atomic<bool> hurried_ = false;
  Chores chores_;
};

}  // namespace larch::storage
