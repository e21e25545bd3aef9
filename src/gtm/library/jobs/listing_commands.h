#pragma once

#include "gtm/library/process.h"

namespace larch::gtm {

// VistA's ^ZSY finds the jobs with `lsof` of the database's file, and describes them with `ps`. Neither can
// see another machine, so `larch jobs` answers those two commands of a PIPE device.
void intercept_listing_commands(const Process& process);

}  // namespace larch::gtm
