#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <stdexcept>

#include "admin/client.h"
#include "replica/copy/fetch.h"
#include "replica/copy/listing.h"
#include "storage/files/checksum.h"

namespace larch::replica {

// Starts one try of one admin call on the server that is being copied.
using Ask = std::function<admin::Pending(const std::string& verb, const std::string& arguments)>;
Ask ask_of(admin::Client& client, ServerId server);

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
  // Makes `folder` hold this checkpoint and nothing else. The files of `checked` are known to be there.
  void copy_all(const storage::Path& folder, const Listing& checked = {});

 private:
  // The chunks of one file that have been asked for, in order.
  using ReadAhead = std::deque<admin::Pending>;

  uint64_t chunk_bytes() const;
  nlohmann::json chunk_at(const storage::CheckpointFile& file, uint64_t offset) const;
  std::string next_chunk(const storage::CheckpointFile& file, uint64_t offset, ReadAhead& ahead);
  bool complete(const storage::CheckpointFile& file, const storage::Path& path);
  bool append_rest(const storage::CheckpointFile& file, const storage::File& local,
                   storage::Checksum& checksum);
  std::string call(const std::string& verb, const nlohmann::json& arguments);
  std::optional<std::string> body_of(admin::Answer answer, Instant deadline);
  void keep_open();

  const Ask ask_;
  const FetchOptions options_;
  const uint64_t number_;
  Listing listing_;
  uint64_t bytes_received_ = 0;
  Instant last_answer_;
  Instant next_read_;
};

// Throws std::runtime_error once it is stopped.
void pause_until(Instant until, const std::stop_token& stop);

// Makes `folder` hold a recent checkpoint. The leader keeps only so much log, and a copy can take hours, so
// it goes on to newer checkpoints, which share most of their files, for as long as the passes get shorter.
void copy_recent_checkpoint(const Ask& ask, Index at_least, const FetchOptions& options,
                            const storage::Path& folder);

}  // namespace larch::replica
