#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "base/threads/workers.h"
#include "storage/gaps/gap_cache.h"

namespace larch::storage {

// Looks, on a thread of its own, for runs of deleted keys, and remembers them as gaps. It leaves the next
// start a note of where to look. So an old note costs a little work, and is never wrong.
class Surveyor {
 public:
  struct Store {
    // The widest span without a live key around this position, if a seek there meets deleted ones.
    std::function<std::optional<Span>(const std::string&)> gap_around;
    std::function<void(const std::string&)> keep_note;
  };

  Surveyor(GapCache& gaps, Store store, std::optional<std::string> last_note);
  ~Surveyor();

  void survey_later(std::string_view position);  // Any thread's call.
  void wait_until_idle() { thread_->wait_until_idle(); }

 private:
  void survey(const std::string& position);
  void note_gaps();

  GapCache& gaps_;
  const Store store_;
  std::atomic<bool> stopping_ = false;
  // The thread's.
  std::string note_;
  Instant next_note_ = kNever;  // Not before the last start's gaps have been found again.
  std::optional<Chores> thread_;
};

}  // namespace larch::storage
