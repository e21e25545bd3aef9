#include "consensus/log/disk.h"

#include <xxhash.h>

#include "base/check.h"

namespace larch::consensus {

WriteBatch formation(const Membership& founders) {
  LARCH_CHECK(founders.voters() >= 2);
  const Entry first{.index = Index{1}, .term = Term{1}, .membership = founders};
  return {.hard_state = HardState{.term = first.term},
          .entries = {first},
          .witness = Witness{.term = first.term, .last = first.id()}};
}

Recovered::Summary Recovered::Summary::of(const Entry& entry) {
  const std::string_view payload = entry.payload.view();
  return {entry.term, static_cast<uint32_t>(payload.size()),
          static_cast<uint32_t>(XXH3_64bits(payload.data(), payload.size())) | 1};
}

void Recovered::add(const Entry& entry) {
  LARCH_CHECK(entry.index == start.index + entries.size() + 1);
  entries.push_back(Summary::of(entry));
  if (entry.membership) memberships.push_back(entry);
}

}  // namespace larch::consensus
