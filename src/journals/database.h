#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

namespace larch::journals {

inline constexpr std::string_view kGlobalOfTriggers = "#t";

// What the header of a site's database file says, and its journals don't.
struct Database {
  std::chrono::seconds created{};
  uint64_t next_number = 0;    // As Record::number.
  uint64_t backup_number = 0;  // The first that MUPIP's last backup lacks, or 1 if it has made none.
  bool is_in_use = false;      // Also after its last process has died, until a rundown.
  bool is_journaled = false;
  std::string journal;  // Its path at the site.
  uint32_t block_bytes = 0;
  uint64_t start_of_blocks = 0;
  uint32_t default_collation = 0;

  // False too if it was empty then, or if a recovery has gone back to before then.
  bool was_backed_up() const { return backup_number > 1; }
  static std::optional<Database> at(const std::string& path);  // None if it can't be read from here.
};

}  // namespace larch::journals
