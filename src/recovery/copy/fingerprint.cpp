#include "recovery/copy/fingerprint.h"

#include "recovery/log/dating.h"

namespace larch::recovery {

std::optional<Fingerprint> fingerprint_at(Index index, const EntryAt& entry_at) {
  std::optional<consensus::Entry> entry = entry_at(index);
  if (!entry) return std::nullopt;
  const Term term = entry->term;
  while (entry->payload.empty()) {
    entry = entry->index > Index{1} ? entry_at(entry->index - 1) : std::nullopt;
    if (!entry) return std::nullopt;
  }
  const auto contents = codec::decode<state::Entry>(entry->payload.view());
  return Fingerprint{term, entry->index, runs_of(contents, {}).back().stamp.time, contents.elapsed};
}

}  // namespace larch::recovery
