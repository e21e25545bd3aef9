#pragma once

#include "sim/world.h"

namespace larch::sim {

// Copies the server's folder to a real disk, has the shipped code give up its lost writes there, and takes
// back what is left. Returns the list, if it made one.
std::string part_on_a_real_disk(ServerProcess& server, const consensus::Parting& parting);
std::string list_on_a_real_disk(ServerProcess& server, const consensus::Tail& tail);

}  // namespace larch::sim
