#pragma once

#include "tree/key.h"

namespace larch {

// Every M process holds its $JOB as a lock, and tries those of others for a moment. So these need no right,
// and a session may have only a few.
inline constexpr size_t kMostJobLocks = 4;

bool is_job_lock(const Key& name);  // Accepts any bytes.

}  // namespace larch
