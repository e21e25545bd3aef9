#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "cache/sketch.h"

namespace larch::agent {

// Answers runs' reads that the cache can't, from what it has seen pass. It costs nothing until the first.
class Guesser {
 public:
  explicit Guesser(size_t cache_bytes) : most_bytes_(std::clamp<size_t>(cache_bytes, 1 << 20, 16 << 20)) {}

  // Turns each Guess into its plain read, and returns the first read if that was one.
  static std::optional<Guess> unwrap(wire::Reads& reads);
  std::optional<Result> answer(Instant now, const Guess& guess);
  bool guesses_in(Instant now, std::string_view key) const;  // In its global.

  void on_forwarded(const wire::Reads& reads, bool was_guess);
  void on_answers(Instant now, const wire::Answers& answers);
  void on_applied(const Command& command);
  void forget_all() { sketch_ = cache::Sketch(most_bytes_); }
  void on_recall(const cache::Range& range);
  void on_detached() { asked_.clear(); }

 private:
  struct Asked {
    std::string questions;  // A ReadList.
    bool is_claim = false;
    std::set<std::string, std::less<>> written;  // The globals that its run writes.
  };

  void on_mistake(Instant now, const Asked& claim, const Span& span);

  bool is_in_use_ = false;
  size_t most_bytes_;
  cache::Sketch sketch_{most_bytes_};
  std::map<std::string, Instant, std::less<>> unguessed_;  // Globals, and until when.
  absl::flat_hash_map<std::pair<wire::Route, SessionId>, Asked> asked_;
};

}  // namespace larch::agent
