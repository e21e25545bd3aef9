#include <array>
#include <string_view>

#include "capi/bindings.h"
#include "capi/handles.h"

namespace {

static_assert(LARCH_STATE_IN_DOUBT == static_cast<int>(larch::SessionState::in_doubt) &&
              LARCH_STATE_CLOSED == static_cast<int>(larch::SessionState::closed));

// It has no destructor, since an exit handler may open a client.
thread_local std::array<char, 512> open_error;

}  // namespace

larch_client* larch_client_open(const char* agents) {
  try {
    return new larch_client{larch::Client({.agents = larch::sockets_in(agents == nullptr ? "" : agents)})};
  } catch (const std::exception& error) {
    open_error[std::string_view(error.what()).copy(open_error.data(), open_error.size() - 1)] = '\0';
    return nullptr;
  }
}

const char* larch_open_error() { return open_error.data(); }

void larch_client_free(larch_client* client) { delete client; }

larch_session* larch_session_open(larch_client* client, int64_t timeout_ms) {
  if (client->origin.inherited()) return new larch_session{{}, client->origin};
  return new larch_session{
      client->client.start_session({.give_up_after = larch::capi::timeout_of(timeout_ms)})};
}

larch_session* larch_deferring(larch_session* session) {
  if (session->origin.inherited()) return new larch_session{{}, session->origin};
  return new larch_session{session->session->deferring()};
}

void larch_session_free(larch_session* session) { delete session; }

void larch_abandon(larch_session* session) {
  if (!session->origin.inherited()) session->session->abandon();
}

void larch_act_for_task(uint64_t task) { larch::act_for_task(task); }

void larch_cancel_lock(larch_session* session) {
  if (!session->origin.inherited()) session->session->cancel_lock();
}

void larch_cancel(larch_session* session, const larch_call* lock) {
  if (!session->origin.inherited()) session->session->cancel_lock(lock->name);
}

larch_state larch_session_state(const larch_session* session) {
  return session->origin.inherited() ? LARCH_STATE_CLOSED
                                     : static_cast<larch_state>(session->session->state());
}

uint64_t larch_session_id(const larch_session* session) {
  return session->origin.inherited() ? 0 : session->session->id().value;
}

size_t larch_session_cluster(const larch_session* session, char* buffer, size_t size) {
  const std::string id = session->origin.inherited() ? "" : session->session->cluster();
  if (size > 0) buffer[id.copy(buffer, size - 1)] = '\0';
  return id.size();
}

larch_status larch_set_label(larch_session* session, larch_bytes label) {
  if (session->origin.inherited() || (label.data == nullptr && label.size > 0)) return LARCH_INVALID;
  if (label.size > larch::wire::kMaxLabelBytes) return LARCH_LIMIT;
  session->session->set_label(std::string(label.data, label.size));
  return LARCH_OK;
}

bool larch::capi::is_closing_sessions(const larch_client& client) {
  return !client.origin.inherited() && client.client.is_closing_sessions();
}
