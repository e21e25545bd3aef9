#include "journals/database.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "journals/records.h"
#include "net/descriptor.h"

namespace larch::journals {

std::optional<Database> Database::at(const std::string& path) {
  constexpr uint32_t kNoSharedMemory = UINT32_MAX;
  constexpr uint32_t kJournalIsOn = 2;
  constexpr uint64_t kSectorBytes = 512;
  const net::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string header(8 << 10, '\0');
  if (!file || pread(file.get(), header.data(), header.size(), 0) < 0) return std::nullopt;
  const bool is_from_v6 = header.starts_with("GDSDYNUNX03");
  if (!is_from_v6 && !header.starts_with("GDSDYNUNX04")) return std::nullopt;
  const auto incremental_backup = number_at<uint64_t>(header, 208);
  const auto whole_backup = number_at<uint64_t>(header, 216);
  const uint64_t first_sector =
      is_from_v6 ? number_at<uint32_t>(header, 24) : number_at<uint64_t>(header, 4824);
  return Database{.created = Time(number_at<uint32_t>(header, 184)),
                  .next_number = number_at<uint64_t>(header, is_from_v6 ? 384 : 4920),
                  .backup_number = std::max(incremental_backup, whole_backup),
                  .is_in_use = number_at<uint32_t>(header, 516) != kNoSharedMemory,
                  .is_journaled = number_at<uint32_t>(header, 912) == kJournalIsOn,
                  .journal = header.substr(1024, number_at<uint8_t>(header, 916)),
                  .block_bytes = number_at<uint32_t>(header, 12),
                  .start_of_blocks = (first_sector - 1) * kSectorBytes,
                  .default_collation = number_at<uint32_t>(header, 64)};
}

}  // namespace larch::journals
