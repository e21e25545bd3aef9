#pragma once

#include <cstddef>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

// What `larch gtm-env` tells the library in each M process, through the environment.
namespace larch::gtm {

using Environment = std::map<std::string, std::string>;

// As the value of a GTCM_ variable, it means the library. It is no address, so a process without the library
// fails at its first reference.
inline constexpr std::string_view kInProcessAddress = "[]";
// In the settings' folder.
inline constexpr std::string_view kJobsFile = "jobs";
inline constexpr std::string_view kPrivateFolder = "private";
// The global directory finds the file of the local globals through this variable.
inline constexpr const char* kScratchVariable = "larch_scratch";

// Where one build of GT.M keeps what the library must see, as offsets into its variables.
struct Layout {
  std::string build;
  size_t transaction_level = 0;  // The low byte of $TLEVEL.
  size_t out_of_time = 0;        // A byte that is set once the timeout of the present LOCK has passed.
  size_t event = 0;  // A byte that names what is about to interrupt the program, such as Ctrl-C, or is 0.
  unsigned job_interrupt = 0;  // Its value for MUPIP INTRPT.
  size_t job = 0;              // The value of $JOB.
  size_t lock_timer = 0;       // The name of the timer of LOCK, for Engine::cancel_timer.

  std::string text() const;
  static Layout parse(const std::string& text);  // Throws std::runtime_error.
};

struct Settings {
  std::filesystem::path folder;
  std::filesystem::path agent;
  Layout layout;
  std::vector<std::string> databases;      // The file names that mean Larch in a global directory.
  std::vector<std::string> local_globals;  // Names, each of which may end in `*`.
  bool ignore_transactions = false;
  // Saves a round trip for each SET, KILL and unlock. It is off because the local globals are then private to
  // each process, and a failed write ends the process. Turn it on if no program reads another's local
  // globals, and the servers are over 0.5 ms away. See journal/gtm-deferred-writes.md.
  bool defer_writes = false;
  // Without these, each read still waits for the writes before it. None are listed by default, because such a
  // read may take effect before those writes. List the globals that programs change only under locks.
  std::vector<std::string> passing_reads;

  bool is_local(std::string_view global) const;
  Environment environment() const;
  static Settings from_environment();  // Throws std::runtime_error.
};

// Whether this environment has GT.M count characters, and not bytes.
bool is_utf8_mode();

}  // namespace larch::gtm
