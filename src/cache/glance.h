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

}  // namespace larch::cache
