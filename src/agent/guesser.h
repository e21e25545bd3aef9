#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "agent/watches.h"
#include "cache/sketch.h"

namespace larch::agent {

// Answers runs' reads that the cache can't, from what it has seen pass. It costs nothing until the first.
class Guesser {
 public:
  // Turns each Guess into its plain read, and returns the first read if that was one.
  static std::optional<Guess> unwrap(wire::Reads& reads);
  std::optional<Result> answer(const Guess& guess);
  bool is_in_use() const { return is_in_use_; }
  Watches& watches() { return watches_; }

  void on_tips(const wire::Tips& tips);
  void on_forwarded(const wire::Reads& reads, bool was_guess);
  void on_answers(const wire::Answers& answers);
  void on_applied(const Command& command);
  void on_recall(const cache::Range& range);
  void forget_all() { sketch_ = cache::Sketch(kMostBytes); }
  void on_detached() {
    asked_.clear();
    watches_ = {};
  }

 private:
  static constexpr size_t kMostBytes = 16 << 20;
  struct Asked {
    std::string questions;  // A ReadList.
    bool is_claim = false;
  };

  bool is_in_use_ = false;
  cache::Sketch sketch_{kMostBytes};
  Watches watches_;
  absl::flat_hash_map<std::pair<wire::Route, SessionId>, Asked> asked_;
};

}  // namespace larch::agent
