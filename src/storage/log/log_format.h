#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "consensus/log/disk.h"
#include "storage/files/direct.h"

// The bytes of the log's segments. These structs are the stored format. Parsing throws Damaged.
namespace larch::storage {

// It has the segment's first block to itself.
struct SegmentHeader {
  uint64_t number = 0;
  uint64_t salt = 0;          // Random, so that neither a file's last use nor a value can pass for a frame.
  uint64_t previous_end = 0;  // Where the frames of the segment before this one end.
  LARCH_FIELDS(number, salt, previous_end)
};

// A server's deposits, in terms of those that the segment's earlier frames left.
struct DepositChange {
  std::vector<uint64_t> carried;  // The serials of the earlier ones that are still kept, rising.
  consensus::Deposits added;
  LARCH_FIELDS(carried, added)

  static DepositChange between(const consensus::DepositMark& written, const consensus::Deposits& now);
  void apply_to(consensus::Deposits& deposits) const;
};

// What one sync made durable. It counts whole or not at all.
struct Frame {
  consensus::HardState hard_state;
  consensus::EntryId start;               // The log begins after this entry.
  bool restart = false;                   // Every entry of earlier frames is void.
  std::vector<consensus::Entry> entries;  // Consecutive. They void earlier frames' from the first one on.
  LARCH_FIELDS(hard_state, start, restart, entries)

  std::optional<DepositChange> deposits;  // Follows the fields, if there is one.
};

struct Extent {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t end() const { return offset + size; }
};

std::string encode_header(const SegmentHeader& header);
SegmentHeader parse_header(std::string_view segment);

// `offset` is the frame's place in its segment, which its checksum covers.
std::string encode_frame(const Frame& frame, uint64_t salt, uint64_t offset);
Frame parse_frame(std::string_view bytes, uint64_t salt, uint64_t offset);

// Visits each frame, and returns where they end. Each frame is synced before the next is written, so a bad
// frame with nothing after it is a torn write and ends the segment, and one with a frame after it is damage.
uint64_t parse_frames(std::string_view segment, uint64_t salt,
                      const std::function<void(Frame, Extent)>& visit);

}  // namespace larch::storage
