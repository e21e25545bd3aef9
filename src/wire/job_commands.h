#pragma once

#include <cstdint>
#include <string>

#include "base/codec.h"

// A job is an M process: the session that holds job_lock() of its $JOB.
namespace larch {

enum class JobSignal : uint8_t { interrupt, stop };
constexpr JobSignal last_value(JobSignal /*any*/) { return JobSignal::stop; }

// `flag`: there is such a job. It then gets the signal, unless it ends first.
struct SignalJob {
  static constexpr unsigned kSince = 8;

  uint32_t job = 0;
  JobSignal signal = JobSignal::interrupt;
  // The agent fills in its client's user. As between processes, that must be root or the job's own.
  Since<9, std::string> sender;
  Since<9, uint32_t> account;  // As in an Owner, since a container has names of its own.
  LARCH_OPEN_FIELDS(job, signal, sender, account)
};

// Such as "stop job 12345678 for ann".
inline std::string describe_signal(const SignalJob& order) {
  return (order.signal == JobSignal::stop ? "stop job " : "interrupt job ") + std::to_string(order.job) +
         (order.sender.value.empty() ? "" : " for " + order.sender.value);
}

// `nodes`: the first jobs in that range, each with an encoded wire::JobInfo as its value. `flag`: there are
// more.
struct ListJobs {
  static constexpr unsigned kSince = 8;
  static constexpr size_t kPageBytes = 16 << 10;  // And one more job.

  uint32_t first = 0;
  uint32_t last = 0;
  LARCH_OPEN_FIELDS(first, last)
};

}  // namespace larch
