#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "agent/cache/holdings.h"
#include "agent/cache/pointers.h"

namespace larch::agent {

// The records of one file that a session is expected to read next. Their pointers lie in key order, as in an
// index, or else in the records of a parent trail.
class Trail {
 public:
  enum class Outcome : uint8_t { asked, needless, no_room };
  using Fetch = absl::FunctionRef<Outcome(const Key& record)>;
  using HandOver = absl::FunctionRef<bool(const Key& record)>;

  // The program has just followed `last`. A parent must outlive this.
  Trail(Key file, KeyPattern pattern, Pointer last, bool reverse, Trail* parent);

  // How many records it would have fetched in vain since that earlier pointer. Nothing, if it would not have
  // led here, or if misses are too rare to matter.
  std::optional<size_t> waste_since(Holdings& holdings, const std::string& key) const;
  // Goes on from where the other begins, and keeps what it has learnt if that is the same loop.
  void resume_as(Trail other);
  // Says whether the record was expected. If the reader must wait all the same, the trail gets longer.
  bool on_read(const Key& key, bool missed);
  void extend(Holdings& holdings, Fetch fetch);
  // Offers the records that follow the reader's, if it has lately skipped none. It won't be seen to read
  // those.
  void hand_over(HandOver hand_over);
  bool has_led_to(const Key& key) const;
  bool descends_from(const Trail& other) const;

 private:
  static constexpr size_t kFirstLead = 8;

  struct Step {
    Key record;
    uint64_t source = 0;   // The number of the parent's step that points to it.
    bool awaited = false;  // It was fetched for this step, and hasn't been read.
    bool handed_over = false;
  };

  Key record_named_by(std::string_view key, std::string_view value) const;
  // Says whether it has reached the end of the span.
  bool extend_within(Holdings& holdings, const Span& span, Fetch fetch);
  void pass_to(uint64_t step);
  void lengthen();
  void earn();

  Key file_;
  KeyPattern pattern_;
  Pointer example_;
  bool reverse_;
  Trail* parent_;

  std::string position_;  // Of the search for pointers. Empty before each of the parent's records.
  uint64_t source_ = 0;   // The parent's step that is being searched.
  std::deque<Step> steps_;
  uint64_t first_step_ = 0;  // The number of the front one, where the reader is.
  size_t awaited_ = 0;
  size_t read_in_a_row_ = 0;
  uint64_t last_missed_ = 0;  // A step.
  size_t in_wide_fills_ =
      0;  // Records in a row. After many it fetches none, until misses come close together.
  size_t lead_ = kFirstLead;    // The most that may be awaited.
  size_t credit_ = kFirstLead;  // Fetches spend it, and those that are read earn it.
};

}  // namespace larch::agent
