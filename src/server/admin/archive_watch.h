#pragma once

#include <map>
#include <optional>
#include <utility>

#include "base/time.h"
#include "state/notes.h"

namespace larch::server {

// Which archives have lately reported to this leader.
class ArchiveWatch {
 public:
  void on_leading(Instant now, Term term) {
    if (std::exchange(term_, term) != term) since_ = now;
  }

  void on_report(Instant now, uint64_t archive) {
    forget_old(now);
    heard_[archive] = now;
  }

  // Those that no longer follow. None if this server has not led for long enough to tell.
  std::optional<state::RetireArchives> silent(Instant now, const state::Standing& standing) {
    if (now - since_ < state::kSilenceOfARetiredArchive) return std::nullopt;
    forget_old(now);
    state::RetireArchives found;
    for (const auto& [id, archived] : standing.archives) {
      if (!heard_.contains(id)) found.archives.push_back(id);
    }
    return found;
  }

 private:
  void forget_old(Instant now) {
    std::erase_if(heard_,
                  [&](const auto& one) { return now - one.second >= state::kSilenceOfARetiredArchive; });
  }

  Term term_;
  Instant since_;
  std::map<uint64_t, Instant> heard_;
};

}  // namespace larch::server
