#pragma once

#include <map>
#include <string>
#include <tuple>

#include "server/admin/scribe.h"
#include "server/reads/read_job.h"

namespace larch::server {

// Puts whoever takes much data in the operators' record. It goes by what this server has read for them, as
// requests of many shapes can walk a global.
class BulkReads {
 public:
  explicit BulkReads(Scribe& scribe) : scribe_(scribe) {}

  void on_read(const ReadJob& job);
  void on_feed(Path path, const std::vector<Key>& roots);
  void poll(Instant now, LeaderTerm* leader);

 private:
  // It is forgotten after a minute or two without a read, so a long walk makes one line.
  struct Reading {
    bool is_recent = true;
    bool is_recorded = false;
    size_t bytes = 0;  // In this minute.
  };
  using Reader =
      std::tuple<Path, SessionId, std::string>;  // With what is read, in words. The feed has no session.

  void count(Reader reader, size_t bytes);

  Scribe& scribe_;
  std::map<Reader, Reading> readings_;
  std::vector<std::pair<Path, std::string>> lines_;
  Instant minute_ends_;
};

}  // namespace larch::server
