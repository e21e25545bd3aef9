#pragma once

#include <sys/types.h>

// Each M process locks the byte of its $JOB in a file, which tells others on its machine its process id.
// Anyone who can read that file can lock it too. So a lock counts only if it is of one byte, and its holder
// may use the agent's socket. Both libraries are built with this.
#ifdef __cplusplus
extern "C" {
#endif

// The id of that job's process. It is 0 for one in another namespace, and -1 if there is none.
__attribute__((visibility("hidden"))) pid_t holder_of_job(int file, off_t job, const char* agent);
// Of those from `first` to `last`.
__attribute__((visibility("hidden"))) int count_of_jobs(int file, off_t first, off_t last, const char* agent);

#ifdef __cplusplus
}
#endif
