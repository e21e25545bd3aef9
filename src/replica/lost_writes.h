#pragma once

#include "replica/survivors.h"

namespace larch::replica {

// At a server's start. If the last one found that a promotion or a forced election has lost the end of its
// log, this lists those writes in a file in the folder, for a person to enter again, and then has the folder
// give them up.
void give_up_lost_writes(storage::DataFolder& folder, std::shared_ptr<net::Tls> tls);
void give_up_lost_writes(storage::DataFolder& folder, NewHistory& theirs);

}  // namespace larch::replica
