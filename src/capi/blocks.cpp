#include <span>

#include "capi/requests.h"

namespace larch::capi {
namespace {

static_assert(LARCH_NO_VALUE == static_cast<int>(Test::no_value) &&
              LARCH_ABSENT == static_cast<int>(Test::absent));

Condition condition_of(const larch_condition& condition) {
  if (condition.test > LARCH_ABSENT) throw Error(Status::invalid, "a condition has no known test");
  return {key_of(condition.ref), static_cast<Test>(condition.test), string_of(condition.value)};
}

}  // namespace
}  // namespace larch::capi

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

larch_call* larch_commit(larch_session* block) {
  return larch::capi::start(block->origin,
                            [&](larch_call& call) { call.ticket.emplace(block->session->start_commit()); });
}
