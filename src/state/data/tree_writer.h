#pragma once

#include <optional>
#include <span>
#include <string>

#include "state/data/overlay.h"
#include "state/data/recorder.h"
#include "state/data/writes.h"
#include "state/merges/key_extents.h"

namespace larch::state {

// Turns checked updates into pending changes. One that throws Error has changed nothing.
class TreeWriter {
 public:
  TreeWriter(Store& store, const Options& options, Ledger& ledger, const Rows& rows)
      : options_(options), ledger_(ledger), pending_(store), recorder_(store), extents_(ledger, rows) {}

  Result apply(Update&& update);
  // The conditions are tested on `tree`. Its kills leave `spared`, which are
  // in order, in the store.
  Result apply(Atomic&& atomic, Reader& tree, const Advice& advice, std::span<const Span> spared);
  // The same for a deposit, but it changes nothing, and increments read `tree` too.
  Result rehearse(Atomic atomic, Reader& tree) const;
  void put(std::string key, std::optional<std::string> value);

  Overlay& pending() { return pending_; }
  Recorder& recorder() { return recorder_; }
  Writes& writes() { return writes_; }  // Each apply() adds to them, and put() does not.
  const KeyExtents& extents() const { return extents_; }

 private:
  Sums sums() const;
  MeteredReader meter_updates(Reader& base, const Advice& advice) const;
  std::optional<Result> test(const std::vector<Condition>& conditions, Reader& tree,
                             const Advice& advice) const;
  Result stage(Atomic&& atomic, Reader& tree, const Advice& advice, Overlay& staged,
               Recorder* recorder) const;

  const Options& options_;
  const Ledger& ledger_;
  Overlay pending_;
  Recorder recorder_;
  Writes writes_;
  KeyExtents extents_;
};

}  // namespace larch::state
