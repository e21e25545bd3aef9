#pragma once

#include "server/transactions/write_window.h"
#include "wire/session_messages.h"

namespace larch::server {

// The lock names that this term's latest requests have asked for or freed.
class LockHistory {
 public:
  explicit LockHistory(size_t most_names) : freed_(most_names), kept_(most_names) {}

  // `frees` was the request's own, which isn't logged.
  void on_logged(InputNumber input, const wire::Request& request,
                 const std::optional<std::vector<Span>>& frees);
  void take_back(InputNumber input);  // A commit that has failed.

  // Each looks for another session's request after the names' dates. If it can't tell, it finds one.
  bool may_be_freed(SessionId session, const DatedSpans& names);
  bool may_be_kept(SessionId session, const DatedSpans& names);  // Only one that leaves a name locked.

 private:
  // Apart, since a crowd asks for a name all the time, and that changes nothing for its holder.
  WriteWindow freed_;
  WriteWindow kept_;
};

}  // namespace larch::server
