#include <span>

#include "capi/requests.h"

namespace larch::capi {
namespace {

static_assert(LARCH_NO_VALUE == static_cast<int>(Test::no_value) &&
              LARCH_ABSENT == static_cast<int>(Test::absent));
static_assert(LARCH_UNDO_LEVEL == static_cast<int>(BlockStep::undo_level) &&
              LARCH_COMMIT == static_cast<int>(BlockStep::commit) &&
              LARCH_GIVE_UP == static_cast<int>(BlockStep::give_up));

Condition condition_of(const larch_condition& condition) {
  if (condition.test > LARCH_ABSENT) throw Error(Status::invalid, "a condition has no known test");
  return {key_of(condition.ref), static_cast<Test>(condition.test), string_of(condition.value)};
}

}  // namespace
}  // namespace larch::capi

using larch::capi::start;
using larch::capi::start_command;

larch_session* larch_atomic_block(larch_session* session) {
  if (session->origin.inherited()) return new larch_session{{}, session->origin};
  return new larch_session{session->session->atomic_block()};
}

larch_call* larch_atomic(larch_session* session, const larch_condition* conditions, size_t condition_count,
                         const larch_update* updates, size_t update_count) {
  return start_command(session, [&] {
    larch::Atomic group;
    for (const auto& condition : std::span(conditions, condition_count)) {
      group.conditions.push_back(larch::capi::condition_of(condition));
    }
    for (const auto& update : std::span(updates, update_count)) {
      group.updates.push_back(larch::capi::update_of(update));
    }
    return group;
  });
}

larch_call* larch_add(larch_session* session, larch_ref ref, larch_bytes by) {
  return larch::capi::start_write(session, [&](larch_call& call) {
    call.ticket.emplace(session->session->start_add({larch::capi::key_of(ref), larch::capi::string_of(by)}));
  });
}

larch_call* larch_hold(larch_session* block, const larch_ref* names, size_t count, larch_lock_mode mode,
                       int64_t timeout_ms) {
  return start(block->origin, [&](larch_call& call) {
    call.ticket.emplace(
        block->session->start_hold({larch::capi::keys_of(names, count), larch::capi::mode_of(mode),
                                    larch::capi::timeout_of(timeout_ms)}));
  });
}

larch_call* larch_commit(larch_session* block) { return larch_step(block, LARCH_COMMIT); }

larch_call* larch_step(larch_session* block, larch_block_step step) {
  return start(block->origin, [&](larch_call& call) {
    if (step > LARCH_GIVE_UP)
      throw larch::Error(larch::Status::invalid, "a block's step is of no known kind");
    call.ticket.emplace(block->session->start_step(static_cast<larch::BlockStep>(step)));
  });
}

// Not by start(), since a thread that is cancelled in `work` unwinds through here.
larch_call* larch_transact(larch_session* session, bool (*work)(larch_session*, void*), void* context) {
  auto call = std::make_unique<larch_call>();
  try {
    session->origin.check();
    call->result = session->session->try_transact([&](larch::Session& block) {
      larch_session handle{block};
      return work(&handle, context);
    });
  } catch (const larch::Error& error) {
    call->result = larch::Result::failure(error.status(), error.what());
  }
  return call.release();
}
