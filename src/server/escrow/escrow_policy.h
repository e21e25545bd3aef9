#pragma once

#include <optional>

#include "base/id.h"
#include "server/options.h"

namespace larch::server {

// Decides whether escrow pays. It saves a round trip between servers, but each write costs twice the packets,
// and may find a keeper's disk busy with the write before it. It also costs the leader's thread half as much
// again.
class EscrowPolicy {
 public:
  struct Log {
    Index last;
    Index synced;
    Index committed;
  };

  EscrowPolicy(const Options& options, Instant now) : options_(options), period_start_(now) {}

  // One that suits escrow, whether or not it came that way. Pipelined ones share their packets. A keeper
  // files each span that a commit has read, on the thread that also answers Raft.
  void count_request(bool is_serial, size_t bytes_of_reads = 0) {
    requests_ +=
        (is_serial ? 1 : kShareOfPipelined) + static_cast<double>(bytes_of_reads) / kReadBytesLikeRequest;
  }
  // `strain` is wire::Transport's.
  bool poll(Instant now, const Log& log, bool is_short_of_packets, double strain);

 private:
  static constexpr double kShareOfPipelined = 0.125;
  static constexpr double kReadBytesLikeRequest = 256;

  // One entry after another is timed, to this server's sync and to its commit.
  struct Timed {
    Index index;
    Instant began;
    std::optional<Duration> sync;
    std::optional<Duration> commit;
  };

  void time_entries(Instant now, const Log& log);

  const Options& options_;
  Timed timed_;
  Index last_seen_;
  int votes_ = 0;  // Recent entries that escrow would have quickened, less those that it would not.
  Instant period_start_;
  double requests_ = 0;
  int periods_against_ = 0;
  bool on_ = false;
};

}  // namespace larch::server
