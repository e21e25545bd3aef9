#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>

#include "server/coherence/edit_guess.h"
#include "server/coherence/range_leases.h"
#include "server/coherence/recent_writes.h"
#include "server/escrow/receipts.h"
#include "server/leader/proposer.h"

namespace larch::server {

// Keeps a write out of the log while any other agent's cache could hide it, or a large merge is in its way.
// Only that session waits, and its later requests stay in order behind it.
class WriteGate {
 public:
  using Claim = std::optional<Receipts::Claim>;

  // Until `opens_at`, agents may hold leases from an earlier leader.
  WriteGate(Links& links, RangeLeases& leases, Proposer& proposer, Receipts& receipts, const Options& options,
            Instant opens_at)
      : links_(links),
        leases_(leases),
        proposer_(proposer),
        receipts_(receipts),
        options_(options),
        opens_at_(opens_at) {}

  // Takes a Request or a Cancel. False, and the input is left as it was, if there is no room to hold it.
  bool submit(Instant now, SessionId session, state::Input& input, Haste haste = Haste::at_once,
              const Claim& claim = {});
  // Logs it with no check, so no cache may hold these spans.
  void pass(Instant now, const state::Input& input, std::vector<Span> spans, const Claim& claim,
            Haste haste = Haste::at_once);
  // The agent is about to be granted this lock. If a write is likely to follow, its recalls start now.
  void on_locking(Instant now, LinkId link, const Lock& lock);
  void open_early(Instant now) { opens_at_ = std::min(opens_at_, now); }
  bool is_open() const { return open_; }
  void set_merging(std::vector<Span> spans);
  bool merging() const { return !merging_.empty(); }
  Instant poll(Instant now);

  // A fill's read starts, and until it ends the writes that it may miss are remembered.
  void begin_fill(uint64_t applied_inputs) { ++fills_[applied_inputs]; }
  void end_fill(uint64_t applied_inputs);
  // The widest part of `span` around `position` that no write has touched since then, or is about to.
  Span untouched(Span span, const std::string& position, uint64_t applied_inputs) const;

  bool has_unapplied_write(const Span& span) const;

  size_t held() const { return held_count_; }

 private:
  struct Held {
    state::Input input;
    std::vector<Span> spans;
    size_t bytes = 0;
    Claim claim;
  };

  // If not, the session will be woken.
  bool may_pass(Instant now, SessionId session, LinkId link, const std::vector<Span>& spans);
  Home note_written(Span span);
  void resume(Instant now, SessionId session);

  Links& links_;
  RangeLeases& leases_;
  Proposer& proposer_;
  Receipts& receipts_;
  const Options& options_;

  Instant opens_at_;
  bool open_ = false;
  std::vector<Span> merging_;
  std::vector<SessionId> stopped_;  // By the closed gate or by a merge.
  bool retry_stopped_ = false;

  absl::flat_hash_map<SessionId, std::list<Held>> held_;
  SpanIndex<SessionId> held_spans_;
  size_t held_count_ = 0;
  size_t held_bytes_ = 0;

  EditGuess edits_;
  RecentWrites written_;
  std::map<uint64_t, size_t> fills_;  // How many began at each count of applied inputs.
};

}  // namespace larch::server
