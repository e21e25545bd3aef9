#pragma once

#include <deque>
#include <limits>
#include <map>

#include "base/check.h"
#include "consensus/log/disk.h"

namespace larch::sim {

// What the log's files hold. A copy of it is an old disk.
struct MemoryLog {
  consensus::HardState hard_state;
  consensus::Deposits deposits;
  consensus::EntryId start;
  std::deque<consensus::Entry> entries;
  std::map<Index, consensus::Entry> kept;

  static size_t steps_in(const consensus::WriteBatch& batch) { return batch.entries.size() + 4; }

  Index last() const { return start.index + entries.size(); }

  // Fewer `steps` than the batch has leave what a crash would.
  void write(const consensus::WriteBatch& batch, size_t steps = std::numeric_limits<size_t>::max()) {
    const auto step = [&] { return steps > 0 && steps-- > 0; };
    if (step() && batch.hard_state) hard_state = *batch.hard_state;
    if (step() && batch.deposits) deposits = *batch.deposits;
    if (step() && batch.restart_after) {
      start = *batch.restart_after;
      entries.clear();
    }
    for (const consensus::Entry& entry : batch.entries) {
      if (!step()) break;
      // As in the real log, where an entry voids those from its index on by being written.
      LARCH_CHECK(entry.index > start.index && entry.index <= last() + 1);
      entries.resize(entry.index - start.index - 1);
      entries.push_back(entry);
    }
    if (!step() || !batch.discard_through) return;
    for (; start.index < batch.discard_through->index; entries.pop_front()) {
      start = entries.at(0).id();
      kept[start.index] = entries.front();
    }
  }

  std::vector<consensus::Entry> read(const consensus::Load& load) const {
    std::vector<consensus::Entry> found;
    for (Index index = load.first; index > start.index && index <= std::min(load.last, last()); ++index) {
      found.push_back(entries[index - start.index - 1]);
    }
    return found;
  }

  std::vector<consensus::Entry> read_with_kept(Index first, Index through) const {
    if (first > start.index) return read({{}, first, through});
    std::vector<consensus::Entry> found;
    for (; first <= through && kept.contains(first); ++first) found.push_back(kept.at(first));
    return found;
  }

  consensus::Recovered recover() const {
    consensus::Recovered recovered{
        .hard_state = hard_state, .deposits = deposits, .start = start, .known_bad = !hard_state.term};
    for (const consensus::Entry& entry : entries) recovered.add(entry);
    return recovered;
  }
};

}  // namespace larch::sim
