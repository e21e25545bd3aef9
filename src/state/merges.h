#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "state/ledger.h"
#include "state/tree_writer.h"
#include "wire/commands.h"

namespace larch::state {

// Carries out merges. A small one is copied at once. A large one takes effect as a job, which readers lay
// over the tree and steps then copy; meanwhile nothing may write to its source or its destination.
class Merges {
 public:
  Merges(const Options& options, Ledger& ledger, const Rows& rows, TreeWriter& writer);

  // Takes a checked merge. None: it must be sent again later.
  std::optional<Result> merge(const Merge& merge);
  bool any() const { return !jobs_.empty(); }
  bool blocks(const Command& command) const;
  void step(ClusterTime now);
  void drop_unclaimed_verdicts(ClusterTime now);

  // Those that have taken effect and are not fully copied.
  const std::vector<Merge>& in_effect() const { return in_effect_; }
  // Whether one has taken effect or been fully copied since the last call.
  bool take_changed() { return std::exchange(changed_, false); }
  std::vector<Span> spans_needing_steps() const;
  void check_invariants() const;

 private:
  // Where KeyExtents can't vouch for a merge, steps first read its source. The verdict then waits for the
  // request to come again, so that a merge never takes effect but at an entry that holds it.
  enum class Stage : uint8_t { checking, fits, too_long, copying };
  friend constexpr Stage last_value(Stage /*any*/) { return Stage::copying; }

  struct Job {
    Merge merge;
    Stage stage = Stage::checking;
    std::string position;    // In the source, of the next step.
    ClusterTime deadline{};  // Of a verdict.
    LARCH_FIELDS(merge, stage, position, deadline)

    bool needs_steps() const { return stage == Stage::checking || stage == Stage::copying; }
  };
  struct Part {
    std::vector<std::pair<std::string, std::string>> nodes;
    std::optional<std::string> rest;  // The first key that was left out.
  };

  Part read_part(const Merge& merge, const std::string& position, Budget budget);
  static bool all_fit(const Merge& merge, const Part& part);
  void copy(const Merge& merge, Part& part);
  std::optional<Result> claim_verdict(std::vector<Job>::iterator job);
  bool collides(const Merge& merge, const Job* except = nullptr) const;
  bool frozen(const Span& span, const Job* except = nullptr) const;
  // Returns whether the job is done.
  bool advance(Job& job, Budget budget, ClusterTime now);
  void save();
  void list_in_effect();

  const Options& options_;
  Ledger& ledger_;
  TreeWriter& writer_;
  std::vector<Job> jobs_;
  std::vector<Merge> in_effect_;
  bool changed_ = false;
};

}  // namespace larch::state
