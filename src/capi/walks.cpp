#include "capi/bindings.h"
#include "capi/requests.h"

using larch::capi::key_of;

larch_walk* larch_walk_open(larch_session* session, larch_ref root, larch_ref after, unsigned flags) {
  try {
    session->origin.check();
    return new larch_walk{session->session->walk({
        .root = key_of(root),
        .scope = (flags & LARCH_WALK_CHILDREN) != 0 ? larch::Scope::children : larch::Scope::subtree,
        .after = key_of(after),
        .reverse = (flags & LARCH_WALK_REVERSE) != 0,
        .values = (flags & LARCH_WALK_NO_VALUES) == 0,
    })};
  } catch (const larch::Error& error) {
    return new larch_walk{larch::Result::failure(error.status(), error.what())};
  }
}

larch_call* larch_walk_next(larch_walk* walk) {
  return larch::capi::start(walk->origin, [&](larch_call& call) {
    if (auto* open = std::get_if<larch::Walk>(&walk->walk)) {
      call.ticket.emplace(open->start_next_page());
    } else {
      call.result = std::get<larch::Result>(walk->walk);
    }
  });
}

larch_status larch::capi::leave_unseen(larch_walk& walk, size_t count) try {
  if (auto* open = std::get_if<larch::Walk>(&walk.walk)) open->leave_unseen(count);
  return LARCH_OK;
} catch (const larch::Error& error) {
  return error.status() == larch::Status::conflict ? LARCH_CONFLICT : LARCH_INVALID;
}

void larch_walk_free(larch_walk* walk) { delete walk; }
