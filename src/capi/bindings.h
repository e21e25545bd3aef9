#pragma once

#include <functional>

#include "capi/larch.h"

// For bindings that are linked with the library's objects.
namespace larch::capi {

// As Ticket::notify_on_loop.
void notify_on_loop(larch_call& call, std::function<void()> task);
// As Client::is_closing_sessions.
bool is_closing_sessions(const larch_client& client);
// As Walk::leave_unseen.
larch_status leave_unseen(larch_walk& walk, size_t count);
// As Session::drop_lock and Session::bind_to_scope.
void drop_lock(larch_session& session, const larch_call& lock);
bool bind_to_scope(larch_session& session, const larch_ref* names, size_t count, larch_lock_mode mode);
// As larch_give_back, for the grant of that call.
larch_call* give_back(larch_session* session, const larch_ref* names, size_t count, larch_lock_mode mode,
                      const larch_call* grant);

}  // namespace larch::capi
