#pragma once

#include "client/client.h"

// A process whose session has expired may run on, and keep a port or a printer. So a second session then
// takes its number again, and nothing else. By that it is listed, and can be stopped.
namespace larch::gtm {

void list_after_expiry(Client client, uint32_t job);  // Once it has its number.
// For each of its sessions, on the client's thread.
void on_session_state(SessionState state);
void unlist_expired_job();  // At its end.

}  // namespace larch::gtm
