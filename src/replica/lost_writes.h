#pragma once

#include "storage/data_folder.h"

namespace larch::replica {

// At a server's start. If the last one found that a promotion has lost the end of its log, this lists those
// writes in a file in the folder, for a person to enter again, and then has the folder give them up.
void give_up_lost_writes(storage::DataFolder& folder);

}  // namespace larch::replica
