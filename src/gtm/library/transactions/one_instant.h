#pragma once

#include <absl/container/btree_set.h>

#include "wire/commands.h"

namespace larch::gtm {

// Keeps track of an instant at which all that a try has read was true. The answers that came with its turn
// agree with each other. A cached copy that answered before that instant, and still does, was true then too.
// Any other answer is *news*. Either nobody has written it since, or all the reads must hold now.
class OneInstant {
 public:
  void on_turn(LogPoint began) { try_.point = began; }
  void on_answer(const Read& read, const Result& answer);  // Each that didn't come with the turn.
  void note(const CopyId& copy);                           // That was true at the instant, or before.

  // `reads` counts all the try's answers.
  bool needs_check(size_t reads) const { return !try_.news.empty() || !doubts_only_news(reads); }
  bool doubts_only_news(size_t reads) const;
  bool prefers_check_of_news(size_t reads) const;
  CopyId take_unseen_copy() {
    return std::exchange(try_.unseen_copy, {});
  }  // If the news is its first answer.
  std::vector<Command> check_of_news(Span more = {}) const;
  std::optional<Claim> quick_check_of_news() const;  // It skips the log, and only its yes counts.

  void on_news_passed(bool are_others_stale);
  void on_all_held(size_t reads);
  void on_read_again(size_t reads);
  void end_try();

 private:
  struct Try {
    std::optional<LogPoint> point;  // No later than the instant.
    LogPoint newest;
    std::vector<Span> news;
    CopyId unseen_copy;
    absl::btree_set<CopyId> new_copies;  // First used since the instant.
    size_t asked = 0;
    std::optional<size_t> brought;  // As of the last check of all, which moved the instant.
    size_t checks_of_news = 0;      // Since then.
    bool is_stale = false;
    bool is_unchecked = false;
  };

  absl::btree_set<CopyId> copies_;
  Try try_;
};

}  // namespace larch::gtm
