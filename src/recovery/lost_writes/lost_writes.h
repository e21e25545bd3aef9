#pragma once

#include "storage/data_folder.h"

// A server lists what it holds beyond the entry at which a new epoch began, in a file in its folder, for a
// person to enter again. It asks nobody, since the epoch kept nothing beyond that entry.
namespace larch::recovery {

// At a server's start. If the last one found that a promotion or a forced election has lost the end of its
// log, this lists those writes, and then has the folder give them up.
void give_up_lost_writes(storage::DataFolder& folder);

// On the thread that writes the log, before the batch that has the tail. The store has none of it.
void list_tail(storage::DataFolder& folder, const consensus::Tail& tail);

}  // namespace larch::recovery
