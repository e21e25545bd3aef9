#pragma once

#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "server/coherence/recent_writes.h"
#include "server/coherence/write_index.h"
#include "server/leader/proposer.h"

namespace larch::server {

// Which keys have been written lately, or are about to be. Reads run beside the log, on a store that may be
// older than it, and ask here whether what they saw is still true.
class WriteHistory {
 public:
  explicit WriteHistory(const Proposer& proposer) : proposer_(proposer) {}

  // The proposer's last input writes this span.
  Home on_logged(Span span) { return written_.add(last_write_ = proposer_.last_added(), std::move(span)); }
  InputNumber last_write() const { return last_write_; }
  // Or it changes who may read what.
  void on_order() { last_order_ = proposer_.last_added(); }
  // A copy as of this lacks nothing that has been logged.
  LogPoint horizon() const { return proposer_.point_of(std::max(last_write_, last_order_)); }
  bool may_end_sessions() const { return bool{proposer_.unapplied_expiry()}; }  // What is unapplied.
  // A write waits at the gate. No new range will cover it, or readers could keep it waiting for ever.
  void expect(const std::vector<Span>& spans, SessionId session) { expected_.insert(spans, session); }
  bool is_expected(const Span& span, SessionId session) const;
  void stop_expecting(const std::vector<Span>& spans) { expected_.erase(spans); }
  // The holders of a contended lock write this span. Only their grants bring ranges that cover it.
  void reserve(const Span& span) { reserved_.insert(span, {}); }
  void unreserve(const Span& span) { reserved_.erase(span, {}); }
  bool is_reserved(const std::string& key) const;

  // Writes after a pinned input are remembered even when they have applied.
  void pin(InputNumber input) { ++pins_[input]; }
  void unpin(InputNumber input);
  void forget_unpinned();

  // The writes that have touched the span since that pinned input, or are about to. Beside a flood of
  // writes, all of these take the whole span for written.
  std::vector<Span> writes_over(const Span& span, InputNumber since) const;
  // Those, and the reserved spans that overlap it.
  std::vector<Span> unfit_to_lease(const Span& span, InputNumber since) const;
  bool has_unapplied_write(const Span& span) const;
  bool could_change(const std::vector<Read>& reads) const;  // Whether such a write could.
  std::vector<Span> unapplied_writes_over(const Span& span) const {
    return written_.covering(proposer_.last_applied(), span);
  }
  // In order. None, beside a flood.
  std::optional<std::vector<InputNumber>> unapplied_writers_of(const std::vector<Span>& spans) const;
  // Whether a write that was logged since that pinned input touches it, or it takes more steps to tell.
  bool may_have_written(const Span& span, InputNumber since, size_t& steps_left) const {
    return written_.may_touch(since, span, steps_left);
  }

 private:
  const Proposer& proposer_;
  RecentWrites written_;
  InputNumber last_write_;
  InputNumber last_order_;
  WriteIndex<SessionId> expected_;
  SpanIndex<std::monostate> reserved_;
  std::map<InputNumber, size_t> pins_;
};

}  // namespace larch::server
