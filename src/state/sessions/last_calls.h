#pragma once

#include <vector>

#include "base/id.h"

namespace larch::state {

// How each session's calls had ended when an epoch ended them all. Only entries of format 7 store it, and
// nothing reads it.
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
};

}  // namespace larch::state
