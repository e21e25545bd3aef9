#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "consensus/log/disk.h"
#include "recovery/copy/fingerprint.h"
#include "recovery/log/dating.h"
#include "storage/files/cipher.h"

// One cluster's committed log, in a folder of its own beside the backups.
namespace larch::recovery {

inline constexpr uint64_t kSegmentBytes = 64 << 20;
// A leader makes ten entries a second, and a failover takes at most two seconds.
inline constexpr state::WallTime kLongSilence = 3s;

struct DatedEntry {
  state::WallTime time{};
  consensus::Entry entry;
  LARCH_FIELDS(time, entry)
};

// The entries between these two were never archived.
struct Gap {
  Index after;  // None if a head in format 1 told of it, and then see gaps_in().
  Index resumes;
  LARCH_FIELDS(after, resumes)

  bool has(Index index) const { return after && after < index && index < resumes; }
};

// How far the archive reaches. It is replaced after each append, so a file that was lost or cut short can be
// told from the end of the log.
struct LogHead {
  uint32_t format = 2;
  uint64_t archive = 0;  // Random.
  Index began;           // The first entry ever archived. None, while there is none.
  Index unbroken_from;   // The first after the last gap.
  consensus::EntryId last;
  state::WallTime time{};  // Of the last.
  Index segment;           // The first entry of the last file,
  uint64_t bytes = 0;      // and how much of that file counts.
  Setbacks setbacks;
  Fingerprint fingerprint;  // As of the last. A head in format 1 has none until a writer opens it.
  std::vector<Gap> gaps;
  std::string place;  // The machine and folder for which `archive` was drawn.
  LARCH_FIELDS(format, archive, began, unbroken_from, last, time, segment, bytes, setbacks, fingerprint, gaps,
               place)
};

// Throws storage::Damaged, or std::runtime_error if there is no archive.
LogHead read_log_head(const storage::Path& folder);

// The oldest entry that has not been deleted.
Index first_archived(const storage::Path& folder);
std::vector<Index> first_entries_of_files(const storage::Path& folder);  // In order.
// Oldest first. Throws as above.
std::vector<Gap> gaps_in(const storage::Path& folder);

// None if the archive ends before that entry. Throws storage::Damaged.
std::optional<Fingerprint> archived_fingerprint(const storage::Path& folder, Index index);

// Whether the cluster was found to have another history, and nothing has been appended since.
bool has_parted(const storage::Path& folder);

// How long after the entry before its leader made it, by the time that passes. None if that may have been
// long.
std::optional<state::WallTime> time_counted_in(const consensus::Entry& entry);
bool tells_of_jump(const consensus::Entry& entry);  // See state::kActOfClockJump.
// The last entry that does, or whose date may be a step ahead of what was counted. None if there is none.
Index last_jump_in(const storage::Path& folder);

// Deletes the files that hold only entries before this one. It may run beside a writer.
void drop_log_before(const storage::Path& folder, Index index);

class LogWriter {
 public:
  // Makes the folder, locks it, and drops what a crash left beyond the head. A folder that has been copied or
  // moved gets a new id, since the servers would else keep the log only for whichever copy is ahead.
  explicit LogWriter(storage::Path folder, uint64_t segment_bytes = kSegmentBytes);

  const LogHead& head() const { return head_; }
  // Durable when it returns. They are consecutive, and later than the last; if not right after it, a gap
  // remains. `setbacks` and `fingerprint` have seen them.
  void append(const std::vector<DatedEntry>& entries, Setbacks setbacks = {}, Fingerprint fingerprint = {});

  void note_parting() const;

 private:
  void drop_torn_writes() const;
  void note_jumps(const std::vector<DatedEntry>& entries) const;

  const storage::Path folder_;
  const uint64_t segment_bytes_;
  storage::File lock_;
  LogHead head_;
};

// It may run beside a writer, and then ends where the archive did when the reader was made.
class LogReader {
 public:
  LogReader(storage::Path folder, Index first);

  // None at the end of the archive. Throws storage::Damaged, which names the piece, rather than pass over
  // one.
  std::optional<DatedEntry> next();
  // The entry that next() will give, or null.
  const consensus::Entry* peek();
  // As it was when the reader was made. Throws storage::Damaged.
  const LogHead& head() const;

 private:
  void read_frame();
  void open_segment();
  [[noreturn]] void fail(const std::string& cause) const;

  storage::Path folder_;
  Index next_;
  // A bad head matters only to whoever needs to know where the log ends.
  std::optional<LogHead> head_;
  std::string head_trouble_;
  std::map<Index, storage::Path> segments_;  // Those not yet opened, by their first entries.
  std::optional<storage::File> file_;
  std::optional<storage::Cipher> cipher_;
  uint64_t offset_ = 0;
  std::deque<DatedEntry> ready_;
};

}  // namespace larch::recovery
