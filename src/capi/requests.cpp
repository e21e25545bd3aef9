#include <span>

#include "capi/handles.h"
#include "tree/number.h"

namespace larch::capi {
namespace {

static_assert(LARCH_NO_VALUE == static_cast<int>(Test::no_value) &&
              LARCH_ABSENT == static_cast<int>(Test::absent));

std::string string_of(larch_bytes bytes) { return std::string(view_of(bytes)); }

Key key_of(larch_ref ref) {
  if (ref.count == 0) return {};
  const std::string_view name = view_of(ref.parts[0]);
  // A zero would end the name, and the rest would pass for subscripts. No request accepts an empty name.
  if (name.find('\0') != std::string_view::npos) return Key::of("");
  Key key = Key::of(name);
  for (const larch_bytes subscript : std::span(ref.parts, ref.count).subspan(1))
    key.append(view_of(subscript));
  return key;
}

std::vector<Key> keys_of(const larch_ref* refs, size_t count) {
  std::vector<Key> keys;
  for (const larch_ref ref : std::span(refs, count)) keys.push_back(key_of(ref));
  return keys;
}

LockMode mode_of(larch_lock_mode mode) {
  return mode == LARCH_SHARED ? LockMode::shared : LockMode::exclusive;
}

Update update_of(const larch_update& update) {
  Key key = key_of(update.ref);
  switch (update.kind) {
    case LARCH_SET:
      return Set{std::move(key), string_of(update.value)};
    case LARCH_SET_PIECE:
      return SetPiece{std::move(key), string_of(update.value), string_of(update.delimiter), update.first,
                      update.last};
    case LARCH_SET_EXTRACT:
      return SetExtract{std::move(key), string_of(update.value), update.first, update.last};
    case LARCH_INCREMENT:
      return Increment{std::move(key), string_of(update.value)};
    case LARCH_KILL:
      return Kill{std::move(key)};
    case LARCH_ZKILL:
      return Zkill{std::move(key)};
  }
  throw Error(Status::invalid, "an update is of no known kind");
}

Condition condition_of(const larch_condition& condition) {
  if (condition.test > LARCH_ABSENT) throw Error(Status::invalid, "a condition has no known test");
  return {key_of(condition.ref), static_cast<Test>(condition.test), string_of(condition.value)};
}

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

template <class Make>
larch_call* start_command(larch_session* handle, const Make& make) {
  return start(handle->origin, [&](larch_call& call) {
    Command command;
    try {
      command = make();
    } catch (const Error& error) {
      call.result = handle->session->refuse_write(error);
      return;
    }
    if (auto at_once = handle->session->try_execute(command)) {
      call.result = std::move(*at_once);
    } else {
      call.ticket.emplace(handle->session->start(std::move(command)));
    }
  });
}

larch_call* start_update(larch_session* handle, const larch_update& update) {
  return start_command(handle, [&] { return update_of(update); });
}

}  // namespace
}  // namespace larch::capi

using larch::capi::key_of;
using larch::capi::keys_of;
using larch::capi::mode_of;
using larch::capi::start_command;
using larch::capi::start_read;
using larch::capi::start_update;

bool larch_is_number(larch_bytes text) {
  return larch::Number::canonical(larch::capi::view_of(text)).has_value();
}

larch_call* larch_ping(larch_session* session) {
  return start_read(session, [] { return larch::Data{larch::Key::of("%")}; });
}

larch_call* larch_close(larch_session* session) {
  return start_command(session, [] { return larch::CloseSession{}; });
}

larch_call* larch_get(larch_session* session, larch_ref ref) {
  return start_read(session, [&] { return larch::Get{key_of(ref)}; });
}

larch_call* larch_data(larch_session* session, larch_ref ref) {
  return start_read(session, [&] { return larch::Data{key_of(ref)}; });
}

larch_call* larch_order(larch_session* session, larch_ref ref, bool reverse) {
  return start_read(session, [&] { return larch::Order{key_of(ref), reverse}; });
}

larch_call* larch_query(larch_session* session, larch_ref ref, bool reverse) {
  return start_read(session, [&] { return larch::Query{key_of(ref), reverse}; });
}

larch_call* larch_set(larch_session* session, larch_ref ref, larch_bytes value) {
  return start_update(session, {LARCH_SET, ref, value});
}

larch_call* larch_kill(larch_session* session, larch_ref ref) {
  return start_update(session, {LARCH_KILL, ref});
}

larch_call* larch_increment(larch_session* session, larch_ref ref, larch_bytes by) {
  return start_update(session, {LARCH_INCREMENT, ref, by});
}

larch_call* larch_apply(larch_session* session, const larch_update* update) {
  return start_update(session, *update);
}

larch_call* larch_merge(larch_session* session, larch_ref destination, larch_ref source) {
  return start_command(session, [&] { return larch::Merge{key_of(destination), key_of(source)}; });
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

larch_call* larch_lock(larch_session* session, const larch_ref* names, size_t count, larch_lock_mode mode,
                       int64_t timeout_ms) {
  return start_command(session, [&] {
    return larch::Lock{keys_of(names, count), mode_of(mode), larch::capi::timeout_of(timeout_ms)};
  });
}

larch_call* larch_unlock(larch_session* session, const larch_ref* names, size_t count, larch_lock_mode mode) {
  return start_command(session, [&] { return larch::Unlock{keys_of(names, count), mode_of(mode)}; });
}

larch_call* larch_give_back(larch_session* session, const larch_ref* names, size_t count,
                            larch_lock_mode mode) {
  return larch::capi::start(session->origin, [&](larch_call& call) {
    call.ticket.emplace(session->session->give_back({keys_of(names, count), mode_of(mode)}));
  });
}

larch_call* larch_unlock_all(larch_session* session) {
  return start_command(session, [] { return larch::UnlockAll{}; });
}

larch_call* larch_barrier(larch_session* session) {
  return larch::capi::start(
      session->origin, [&](larch_call& call) { call.ticket.emplace(session->session->start_barrier()); });
}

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

void larch_walk_free(larch_walk* walk) { delete walk; }
