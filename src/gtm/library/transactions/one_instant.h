#pragma once

#include <absl/container/btree_set.h>

#include "tree/provenance.h"

namespace larch::gtm {

// Says when a try's reads must be checked, so that all that the program has seen was true at one instant.
// The answers that came with its turn agree with each other. And a cached copy that answered before that
// instant, and still does, was true then too.
class OneInstant {
 public:
  void on_answer(const Provenance& provenance) {  // Each that didn't come with the turn.
    if (knows(provenance.copy)) {
      ++known_;
    } else {
      has_news_ = true;
    }
  }
  // `reads` counts all the try's answers.
  bool needs_check(size_t reads) {
    if (reads == 1) on_checked(reads);
    return has_news_ && reads - known_ > checked_;
  }
  void on_checked(size_t reads) { checked_ = reads - known_; }
  void doubt_all() {
    end_try();
    has_news_ = true;
  }
  void end_try() {
    known_ = checked_ = 0;
    has_news_ = false;
  }

  bool knows(const CopyId& copy) {  // From now on, it does.
    if (!copy || copy == last_) return !!copy;
    if (copies_.size() == kMostCopies) copies_.clear();
    return !copies_.insert(last_ = copy).second;
  }

 private:
  static constexpr size_t kMostCopies = 8192;

  absl::btree_set<CopyId> copies_;
  CopyId last_;
  size_t known_ = 0;    // Answers from those copies.
  size_t checked_ = 0;  // Of the others.
  bool has_news_ = false;
};

}  // namespace larch::gtm
