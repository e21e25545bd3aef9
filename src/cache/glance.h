#pragma once

#include "tree/operations.h"

namespace larch::cache {

// A *glance* reads a subtree that is nearly always unchanged, though others keep writing beside it. The agent
// fetches just that subtree for it. That affects only speed, so any page of this size may pass for one.
inline constexpr uint32_t kGlanceNodes = 13;

inline bool is_glance(const Read& read) {
  const auto* page = std::get_if<Page>(&read);
  return page != nullptr && page->limit == kGlanceNodes && page->after.empty();
}

// A run's glance at a subtree that is probably empty. The agent says that it is, and fetches it meanwhile.
inline Guess glance_by_guess(const Data& root) {
  return {.read = root, .wants_lease = true, .expects_nothing = true};
}
inline bool is_glance_by_guess(const Guess& guess) { return guess.wants_lease && guess.expects_nothing; }

}  // namespace larch::cache
