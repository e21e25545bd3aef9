#pragma once

#include <sys/types.h>

#include <optional>

#include "gtm/library/process.h"
#include "net/descriptor.h"

namespace larch::gtm {

// Values of $JOB that are unique among the cluster's live M processes. A process holds its number as a lock,
// for as long as its session lasts. It also locks that byte of a file, which tells others on its machine its
// process id. Call it with signals postponed.
class JobNumbers {
 public:
  explicit JobNumbers(Process& process);  // Throws std::system_error.

  // All have eight digits, so none is a process id.
  static bool includes(long number) { return number >= kFirst && number <= kLast; }
  static Key lock_name(pid_t number);

  pid_t claim();  // Waits for the cluster. Throws Error if the session fails.
  // Of the live process with that number, if it shares this one's folder and can be seen from here.
  std::optional<pid_t> process_id(pid_t number) const;
  bool is_held_here(pid_t number) const { return holder(number).has_value(); }  // Seen or not.
  bool is_free(pid_t number);  // False if the cluster can't say.

 private:
  static constexpr pid_t kFirst = 10'000'000;
  static constexpr pid_t kLast = 99'999'999;

  std::optional<pid_t> holder(pid_t number) const;  // 0 if it is in another namespace.

  Process& process_;
  net::Descriptor file_;
  pid_t own_ = 0;
};

}  // namespace larch::gtm
