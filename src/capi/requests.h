#pragma once

#include "capi/handles.h"

// How a C call's arguments become a request, and how that is started.
namespace larch::capi {

inline std::string string_of(larch_bytes bytes) { return std::string(view_of(bytes)); }
Key key_of(larch_ref ref);
std::vector<Key> keys_of(const larch_ref* refs, size_t count);
LockMode mode_of(larch_lock_mode mode);
Update update_of(const larch_update& update);

// A call that `begin` starts. What it throws becomes the call's answer.
template <class Begin>
larch_call* start(const Origin& origin, const Begin& begin) noexcept {
  auto call = std::make_unique<larch_call>();
  try {
    origin.check();
    begin(*call);
    if (call->ticket) call->name = call->ticket->call();
  } catch (const Error& error) {
    call->result = Result::failure(error.status(), error.what());
  }
  return call.release();
}

template <class Make>
larch_call* start_read(larch_session* handle, const Make& make) {
  return start(handle->origin, [&](larch_call& call) {
    Read read = make();
    if (auto cached = handle->session->try_read(read)) {
      call.result = std::move(*cached);
    } else {
      call.ticket.emplace(handle->session->start(std::move(read)));
    }
  });
}

// As start(). A failure also reaches the handle's block or barrier, since the program may never read it.
template <class Begin>
larch_call* start_write(larch_session* handle, const Begin& begin) {
  return start(handle->origin, [&](larch_call& call) {
    try {
      begin(call);
    } catch (const Error& error) {
      call.result = handle->session->refuse_write(error);
    }
    if (!call.result.ok()) call.unread.emplace(handle->session->start_failed(call.result));
  });
}

template <class Make>
larch_call* start_command(larch_session* handle, const Make& make) {
  return start_write(handle, [&](larch_call& call) {
    Command command = make();
    if (auto at_once = handle->session->try_execute(command)) {
      call.result = std::move(*at_once);
    } else {
      call.ticket.emplace(handle->session->start(std::move(command)));
    }
  });
}

}  // namespace larch::capi
