#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "server/leader/proposer.h"
#include "server/transactions/latest_writes.h"
#include "tree/write_index.h"

namespace larch::server {

// Which keys have been written lately, or are about to be. Reads run beside the log, on a store that may be
// older than it, and ask here whether what they saw is still true.
class WriteHistory {
 public:
  WriteHistory(const Proposer& proposer, LatestWrites& written) : proposer_(proposer), written_(written) {}

  // It is the proposer's last input, and writes these spans.
  void on_logged(const wire::Request& request, const std::vector<Span>& spans,
                 const std::vector<WriteSet::Mark>& marks);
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

  // The writes that have touched the span since that input, or are about to. Beside a flood of
  // writes, all of these take the whole span for written.
  std::vector<Span> writes_over(const Span& span, InputNumber since) const;
  // Those, and the reserved spans that overlap it.
  std::vector<Span> unfit_to_lease(const Span& span, InputNumber since) const;
  bool has_unapplied_write(const Span& span) const;
  bool could_change(const std::vector<Read>& reads) const;  // Whether such a write could.
  // In order. None, beside a flood.
  std::optional<std::vector<InputNumber>> unapplied_writers_of(const std::vector<Span>& spans) const;

 private:
  const Proposer& proposer_;
  LatestWrites& written_;
  InputNumber last_write_;
  InputNumber last_order_;
  WriteIndex<SessionId> expected_;
  SpanIndex<std::monostate> reserved_;
};

}  // namespace larch::server
