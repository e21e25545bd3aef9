#pragma once

#include <sys/types.h>

#include <optional>

#include "gtm/library/process.h"
#include "net/descriptor.h"
#include "tree/job_locks.h"

namespace larch::gtm {

// Values of $JOB that are unique among the cluster's live M processes. A process holds its number as a lock,
// for as long as its session lasts. It also locks that byte of the file of jobs. Call it with signals
// postponed.
class JobNumbers {
 public:
  explicit JobNumbers(Process& process);  // Throws std::system_error.

  pid_t claim();  // Waits for the cluster. Throws Error if the session fails.
  // Of the live process with that number, if it shares this one's folder and can be seen from here.
  std::optional<pid_t> process_id(pid_t number) const;
  int count_here() const;      // With this one.
  bool is_free(pid_t number);  // False if the cluster can't say.

 private:
  pid_t holder(pid_t number) const;  // As holder_of_job().

  Process& process_;
  net::Descriptor file_;
  pid_t own_ = 0;
};

}  // namespace larch::gtm
