#pragma once

#include <functional>

#include "admin/client.h"
#include "replica/fetch.h"
#include "replica/listing.h"
#include "storage/checksum.h"

namespace larch::replica {

// One try of one admin call on the server that is being copied.
using Ask = std::function<admin::Answer(const std::string& verb, const std::string& arguments)>;
Ask ask_of(admin::Client& client, ServerId server);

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

  // Leaves the file whole, checked and synced at `path`. Right bytes that are there already aren't fetched.
  void copy(const storage::CheckpointFile& file, const storage::Path& path);
  // Makes `folder` hold this checkpoint and nothing else.
  void copy_all(const storage::Path& folder);

 private:
  bool complete(const storage::CheckpointFile& file, const storage::Path& path);
  std::string call(const std::string& verb, nlohmann::json arguments);
  void keep_open();
  void pause_until(Instant until) const;

  const Ask ask_;
  const FetchOptions options_;
  const uint64_t number_;
  Listing listing_;
  uint64_t bytes_received_ = 0;
  Instant last_answer_;
  Instant next_read_;
};

}  // namespace larch::replica
