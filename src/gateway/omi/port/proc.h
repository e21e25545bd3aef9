#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/time.h"

// What Linux tells of other processes. One that has gone gives nothing, zero or false.
namespace larch::omi::proc {

using Ports = std::pair<uint16_t, uint16_t>;    // A socket's own, and the other end's.
using Connections = std::map<Ports, uint64_t>;  // To their inodes.

struct ProcessStatus {
  uid_t user = 0;
  uint32_t thread = 0;      // One that lives, which its first may not.
  uint32_t inner_id = 0;    // In its own namespace.
  bool is_stopped = false;  // By a signal or a debugger.
};

struct Origin {
  uint32_t parent = 0;
  uint32_t session = 0;
  int64_t started = 0;  // In ticks since the boot.
};

std::vector<uint32_t> all_processes();
uint32_t newest_process();  // The last id that the kernel has given out.
std::optional<ProcessStatus> status_of(uint32_t process);
std::optional<Origin> origin_of(uint32_t process);
Instant time_of_tick(int64_t ticks);
bool is_process(uint32_t id);  // And not a later thread of one.
bool is_of_user(uint32_t process, uid_t user);
// The processor time of all its threads. That of a runnable one may not have been counted yet.
Duration work_of(uint32_t process);
bool is_runnable(uint32_t process);
size_t open_files_of(uint32_t process);  // Since Linux 6.2, anybody may know this.
// False if the process's files may not be looked at.
bool add_sockets(uint32_t process, std::set<uint64_t>& inodes);
Connections connections_of(const std::set<uint64_t>& inodes, const Connections& previous);

}  // namespace larch::omi::proc
