#pragma once

#include "gtm/library/process.h"

namespace larch::gtm {

// Gives the process its cluster-wide $JOB as the engine starts, and has $ZJOB, ISPROCALIVE, $ZSIGPROC and
// WRITE /PASS speak of such numbers. The engine's own dealings with other processes go on using their true
// ids.
void intercept_jobs(Process& process);

// The true id of the process with that $JOB, or 0 if it isn't on this machine.
pid_t process_id_of(long job);
int count_jobs_here();  // Those that share this one's folder.

// For one that another machine has sent. Any thread may call it.
void take_job_signal(JobSignal signal);

}  // namespace larch::gtm
