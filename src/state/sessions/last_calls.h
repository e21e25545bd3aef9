#pragma once

#include <algorithm>
#include <vector>

#include "base/id.h"

namespace larch::state {

// How each session's calls had ended when a promotion or a forced election ended them all. A server of the
// lost history can tell by this which of its calls survived, however late it returns.
//
// Two histories can end a call differently only while nobody has heard how it ended in this one, so while it
// is unconfirmed and its reply is stored.
struct LastCalls {
  struct Line {
    SessionId session;
    RequestNumber used;
    RequestNumber confirmed;
    std::vector<RequestNumber> failed;  // Of those in between, in order.
    LARCH_FIELDS(session, used, confirmed, failed)
  };

  SessionId last_session;
  std::vector<Line> lines;  // By session. Any other up to the last had ended, with its calls confirmed.
  LARCH_FIELDS(last_session, lines)

  // Of a call that took effect in the lost history: whether it did in this one.
  bool include(SessionId session, RequestNumber number) const {
    const Line* line = find(session);
    if (line == nullptr) return session <= last_session;
    return number <= line->used && !std::ranges::binary_search(line->failed, number);
  }
  // Whether it succeeded in this one unheard, so that it may have ended otherwise there.
  bool include_unconfirmed(SessionId session, RequestNumber number) const {
    const Line* line = find(session);
    return line != nullptr && number > line->confirmed && include(session, number);
  }

 private:
  const Line* find(SessionId session) const {
    const auto line = std::ranges::lower_bound(lines, session, {}, &Line::session);
    return line != lines.end() && line->session == session ? &*line : nullptr;
  }
};

}  // namespace larch::state
