#pragma once

#include "state/entry.h"
#include "state/store.h"

// A replay must tell a session's own requests from others', but whoever reads the archive must not be able to
// use that session. So each secret becomes 32 bits of its SHA-256, which four billion secrets share.
namespace larch::recovery {

void mask_secrets(state::Entry& entry);
// Makes a backup's sessions match the archive's. No Machine may be using the store.
void mask_secrets(state::Store& store);

}  // namespace larch::recovery
