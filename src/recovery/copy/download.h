#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <stdexcept>
#include <stop_token>

#include "admin/client.h"
#include "recovery/copy/listing.h"
#include "recovery/copy/pace.h"

namespace larch::recovery {

struct FetchOptions {
  std::optional<uint64_t> bytes_per_second;  // See Pace.
  // A copy of a whole checkpoint fails before it begins, unless it would leave this much of the disk free.
  std::optional<uint64_t> keep_free;
  Duration patience = 20s;   // For each answer of the source, through retries and broken connections.
  Duration long_pass = 60s;  // A copy that took longer is brought up to date from a newer checkpoint.
  bool allow_stale = false;  // Also from a server that has not caught up since it started.
  // Each table gets its parity once it is whole and synced, and one that has it is not read again.
  bool with_parity = false;
  std::stop_token stop;  // Ends the fetch, within a few seconds if the source is silent.
  // Called once, when the passes have become short. The copy then goes on until it reaches the result.
  std::function<Index()> last_needed = [] { return Index{}; };
  std::function<void()> on_progress = [] {};
};

// Starts one try of one admin call on the server that is being copied.
using Ask = std::function<admin::Pending(const std::string& verb, const std::string& arguments)>;
Ask ask_of(admin::Client& client, ServerId server);

class SourceFailed : public std::runtime_error {
 public:
  SourceFailed(Status status, const std::string& what) : std::runtime_error(what), status_(status) {}
  Status status() const { return status_; }

 private:
  Status status_;
};

class NoRoomForCopy : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The receiving side of FileService: holds a checkpoint open on a server, and copies its files.
// Calls throw std::runtime_error.
class Download {
 public:
  Download(Ask ask, Index at_least, FetchOptions options);
  Download(const Download&) = delete;
  Download& operator=(const Download&) = delete;
  ~Download();

  const Listing& listing() const { return listing_; }
  uint64_t bytes_received() const { return bytes_received_; }

  // Throws NoRoomForCopy unless what is still missing at these places would leave that much of the disk free.
  static void check_room(std::span<const storage::CheckpointFile> files,
                         const std::function<storage::Path(const storage::CheckpointFile&)>& place_of,
                         uint64_t keep_free);
  // Leaves the file whole, checked and synced at `path`. Right bytes that are on disk already aren't fetched,
  // and wrong ones stay until the whole has arrived. The caller syncs the folder.
  void copy(const storage::CheckpointFile& file, const storage::Path& path);
  // Makes `folder` hold this checkpoint and nothing else.
  void copy_all(const storage::Path& folder);

 private:
  struct Asked {
    uint64_t size = 0;
    admin::Pending answer;
  };
  using ReadAhead = std::deque<Asked>;  // Chunks of one file, in order.

  uint64_t chunk_bytes() const;
  nlohmann::json chunk_at(const storage::CheckpointFile& file, uint64_t offset) const;
  std::string next_chunk(const storage::CheckpointFile& file, uint64_t offset, ReadAhead& ahead);
  bool complete(const storage::CheckpointFile& file, const storage::Path& path, const storage::Path& place);
  bool append_rest(const storage::CheckpointFile& file, const storage::File& local,
                   const std::function<void(std::string_view)>& on_chunk);
  std::string call(const std::string& verb, const nlohmann::json& arguments);
  std::optional<std::string> body_of(admin::Answer answer, Instant deadline);
  void keep_open();

  const Ask ask_;
  const FetchOptions options_;
  const uint64_t number_;
  Listing listing_;
  uint64_t bytes_received_ = 0;
  uint64_t largest_chunk_;
  Instant last_answer_;
  Pace pace_{options_.bytes_per_second};
};

// Throws std::runtime_error once it is stopped.
void pause_until(Instant until, const std::stop_token& stop);

// Makes `folder` hold a recent checkpoint. The leader keeps only so much log, and a copy can take hours, so
// it goes on to newer checkpoints, which share most of their files, for as long as the passes get shorter.
void copy_recent_checkpoint(const Ask& ask, Index at_least, const FetchOptions& options,
                            const storage::Path& folder);

}  // namespace larch::recovery
