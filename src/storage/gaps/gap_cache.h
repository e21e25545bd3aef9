#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/threads/mutex.h"
#include "state/store.h"
#include "storage/files/keys.h"

namespace larch::storage {

// Spans that hold no live key in one view of the store, so that a seek can jump over their deleted keys.
// A set of gaps never changes, and any thread may look into it.
class Gaps {
 public:
  const Span* at(std::string_view position) const;      // The gap that holds the position.
  const Span* before(std::string_view position) const;  // The gap that holds the keys just before it.
  std::vector<std::string> ends() const;
  size_t size() const { return gaps_.size(); }

 private:
  friend class GapCache;
  struct Gap {
    Span span;
    std::atomic<uint64_t> last_use;  // An edition.
    std::atomic<int> cuts_since_use;
  };
  using List = std::vector<std::shared_ptr<Gap>>;  // In order, and never overlapping.

  List::const_iterator first_ending_after(std::string_view position) const;
  const Span* use(Gap& gap) const;

  List gaps_;
  uint64_t edition_ = 0;
};

// The gaps of a changing store. Invariant: the current gaps are empty both now and after the write in
// progress, because a write cuts them before it becomes visible.
// One thread writes, one surveys, and any number take views.
class GapCache {
 public:
  explicit GapCache(size_t capacity) : capacity_(capacity) {}

  // Returns gaps that hold in the view that `take_view` takes. It may be called twice; the last view counts.
  std::shared_ptr<const Gaps> gaps_for(const std::function<void()>& take_view);

  // These bracket each write to the store. `changes` must last until the second.
  void begin_write(const state::Changes& changes);
  void end_write();

  // These bracket a search for the live keys on each side of `position`, in a view taken between them.
  // Whatever was set meanwhile narrows the span that the search found empty.
  void begin_survey(std::string position);
  void end_survey(std::optional<Span> empty);

 private:
  struct Survey {
    std::string position;
    Span untouched;  // Around `position`: no key in it has been set since the survey began.
  };

  void cut_gaps() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void cut(const std::shared_ptr<Gaps::Gap>& gap, Gaps::List& pieces) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void narrow_survey() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void add(Span span) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void publish(Gaps::List gaps) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t capacity_;
  std::atomic<uint64_t> losses_ = 0;  // How often a gap has been cut or dropped.
  Mutex mutex_;
  std::shared_ptr<const Gaps> current_ ABSL_GUARDED_BY(mutex_) = std::make_shared<Gaps>();
  const state::Changes* writing_ ABSL_GUARDED_BY(mutex_) = nullptr;
  std::optional<Survey> survey_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace larch::storage
