#include "capi/requests.h"

#include "capi/bindings.h"

#include <span>

#include "tree/move_position.h"
#include "tree/number.h"

namespace larch::capi {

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

namespace {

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
  return start_read(session, [] { return larch::Get{larch::kPositionNode}; });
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

larch_call* larch_lock(larch_session* session, const larch_ref* names, size_t count, larch_lock_mode mode,
                       int64_t timeout_ms) {
  return start_command(session, [&] {
    return larch::Lock{keys_of(names, count), mode_of(mode), larch::capi::timeout_of(timeout_ms)};
  });
}

larch_call* larch_unlock(larch_session* session, const larch_ref* names, size_t count, larch_lock_mode mode) {
  return start_command(session, [&] { return larch::Unlock{keys_of(names, count), mode_of(mode)}; });
}

larch_call* larch::capi::give_back(larch_session* session, const larch_ref* names, size_t count,
                                   larch_lock_mode mode, const larch_call* grant) {
  return start(session->origin, [&](larch_call& call) {
    call.ticket.emplace(session->session->give_back({keys_of(names, count), mode_of(mode)},
                                                    grant != nullptr ? grant->name : 0));
  });
}

void larch::capi::drop_lock(larch_session& session, const larch_call& lock) {
  if (!session.origin.inherited()) session.session->drop_lock(lock.name);
}

bool larch::capi::bind_to_scope(larch_session& session, const larch_ref* names, size_t count,
                                larch_lock_mode mode) {
  return session.origin.inherited() || session.session->bind_to_scope({keys_of(names, count), mode_of(mode)});
}

larch_call* larch_give_back(larch_session* session, const larch_ref* names, size_t count,
                            larch_lock_mode mode) {
  return larch::capi::give_back(session, names, count, mode, nullptr);
}

larch_call* larch_unlock_all(larch_session* session) {
  return start_command(session, [] { return larch::UnlockAll{}; });
}

larch_call* larch_barrier(larch_session* session) {
  return larch::capi::start(
      session->origin, [&](larch_call& call) { call.ticket.emplace(session->session->start_barrier()); });
}
