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

WriteBatch cut_for(const Parting& parting, const Recovered& disk, std::vector<Entry> last_kept) {
  WriteBatch cut{.hard_state = disk.hard_state, .deposits = Deposits{disk.deposits.last}};
  cut.hard_state->promotion = std::max(disk.hard_state.promotion, parting.promotion);
  cut.hard_state->keeps_fence = parting.keeps_fence.value;
  if (disk.last() <= parting.kept) return cut;
  cut.hard_state->known_bad = true;
  if (last_kept.empty()) cut.restart_after = disk.start;
  // The commit that it has noted may be cut off, and it may yet have to begin an epoch.
  if (!last_kept.empty() && (parting.is_exact || parting.committed >= parting.kept))
    cut.hard_state->committed = last_kept.back().id();
  cut.entries = std::move(last_kept);  // Writing an entry voids those after it.
  return cut;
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
