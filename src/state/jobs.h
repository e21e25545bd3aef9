#pragma once

#include "state/machine.h"
#include "state/tables.h"

// A signal adds one to a count in its job's session, and every Pong brings the client those counts. So the
// job gets it once, whatever messages are lost or repeated, and whichever server leads.
namespace larch::state {

// Also adds a Pong that answers no Ping, so that the job need not wait for its next.
Result signal_job(Tables& tables, const SignalJob& order, std::vector<Outgoing>& outgoing);
Result list_jobs(const Tables& tables, const ListJobs& range);
uint32_t job_of(const Tables& tables, SessionId session);  // Or 0.

}  // namespace larch::state
