#pragma once

#include "gtm/library/jobs/job_numbers.h"

namespace larch::gtm {

// Removes the scratch files of processes that were killed, and their shared memory.
void sweep_private_scratch(const Settings& settings, const JobNumbers& numbers);

}  // namespace larch::gtm
