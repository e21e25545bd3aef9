#pragma once

#include "tree/key.h"

namespace larch {

// Every M process holds its $JOB as a lock, and tries those of others for a moment. So these need no right,
// and a session may have only a few.
inline constexpr size_t kMostJobLocks = 4;

// Values of $JOB have eight digits, so none is a process id.
inline constexpr uint32_t kFirstJob = 10'000'000;
inline constexpr uint32_t kLastJob = 99'999'999;
constexpr bool is_job(int64_t number) { return number >= kFirstJob && number <= kLastJob; }

Key job_lock(uint32_t job);
uint32_t job_named(const Key& lock);  // Or 0.
bool is_job_lock(const Key& name);    // Accepts any bytes.

}  // namespace larch
