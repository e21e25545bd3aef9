#pragma once

#include <algorithm>
#include <vector>

#include "base/id.h"

namespace larch::state {

// How far each session had come when a promotion or a forced election ended them all. A server of the lost
// history can tell by this which of its calls survived, however late it returns.
struct LastCalls {
  struct Line {
    SessionId session;
    RequestNumber used;
    LARCH_FIELDS(session, used)
  };

  SessionId last_session;
  std::vector<Line> lines;  // By session. Any other up to the last had ended.
  LARCH_FIELDS(last_session, lines)

  bool include(SessionId session, RequestNumber number) const {
    const auto line = std::ranges::lower_bound(lines, session, {}, &Line::session);
    return line != lines.end() && line->session == session ? number <= line->used : session <= last_session;
  }
};

}  // namespace larch::state
