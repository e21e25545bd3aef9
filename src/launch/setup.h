#pragma once

#include "config/config.h"
#include "consensus/log/disk.h"

// What a cluster needs before its first start.
namespace larch::launch {

// All the servers of the configuration. Throws if their roles and sites make no sense.
consensus::Membership founders_of(const config::Config& config);

// So that this machine remembers the server after a reboot too, and without its data folder.
std::vector<std::filesystem::path> marks_of(const config::Config& config, ServerId id);
void mark_as_run(const std::vector<std::filesystem::path>& marks);
bool is_mark_of_a_run(const std::filesystem::path& file);

// Throws if this machine remembers the server from a working cluster. Its new folder would then count as
// having lost data.
void check_never_ran(const config::Config& config, ServerId id);

// Makes this server one of the founders. Throws if its folder is in use.
void form_server(const config::Config& config, ServerId id);

}  // namespace larch::launch
