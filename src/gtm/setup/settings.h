#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "tree/key.h"

// What `larch gtm-env` tells the library in each M process, through the environment.
namespace larch::gtm {

using Environment = std::map<std::string, std::string>;

// As the value of a GTCM_ variable, it means the library. It is no address, so a process without the library
// fails at its first reference.
inline constexpr std::string_view kInProcessAddress = "[]";
// In the settings' folder.
inline constexpr std::string_view kDirectoryFile = "larch.gld";
// A region's file: in a site's own directory, and the start of the one that gtm-env writes.
inline constexpr std::string_view kAnyCluster = "/larch.dat";
inline constexpr std::string_view kMadeName = "/larch-for/";
inline constexpr std::string_view kJobsFile = "jobs";

// Compiled M code calls each of the engine's operations through one table. These are the ones that get hooks.
enum class Operation : uint8_t {
  begin_locks,
  name_lock,
  lock,
  add_lock,
  unlock,
  unlock_all,
  zallocate,
  zdeallocate,
  hang,
  read,
  read_length,
  read_character,
  open,
  close,
  job,
  control,
  view,
  view_function,
  call_out,
  merge,
  encode,  // These two are only in YottaDB, since r2.04.
  decode,
  data,
  zwrite_local,
  zwrite_global,
  zwrite_pattern,
  zshow,
  job_exam,
  peek,
  set_special,
  zgoto_level,
  zgoto_label,
  restart_point,
  get_special,
  concatenate,
  begin_transaction,
  commit,
  roll_back,
  restart,
  indirect,  // An indirect argument, of any command.
};
inline constexpr auto kOperationNames = std::to_array<std::string_view>(
    {"begin_locks",   "name_lock",      "lock",          "add_lock",    "unlock",      "unlock_all",
     "zallocate",     "zdeallocate",    "hang",          "read",        "read_length", "read_character",
     "open",          "close",          "job",           "control",     "view",        "view_function",
     "call_out",      "merge",          "encode",        "decode",      "data",        "zwrite_local",
     "zwrite_global", "zwrite_pattern", "zshow",         "job_exam",    "peek",        "set_special",
     "zgoto_level",   "zgoto_label",    "restart_point", "get_special", "concatenate", "begin_transaction",
     "commit",        "roll_back",      "restart",       "indirect"});
// Those that may start a timer, and then wait for the world. `control` is WRITE /WAIT and its like.
inline constexpr std::array kWaits{
    Operation::hang, Operation::read,  Operation::read_length, Operation::read_character,
    Operation::open, Operation::close, Operation::job,         Operation::control};

// The engine's note of a MERGE's operands.
inline constexpr int kVariableFromVariable = 5;
inline constexpr int kVariableFromGlobal = 9;

// What ^%PEEKBYNAME answers for Larch's regions.
struct PeekedField {
  std::string_view name;
  int32_t value;
};
inline constexpr auto kPeekedFields =
    std::to_array<PeekedField>({{"node_local.ref_cnt", 0},  // It is counted.
                                {"sgmnt_data.max_key_size", kMaxKeyBytes},
                                {"sgmnt_data.max_rec_size", kMaxValueBytes},
                                {"sgmnt_data.null_subs", 0},
                                {"sgmnt_data.std_null_coll", 1}});

// Where one build of GT.M keeps what the library must see, as offsets into its variables.
struct Layout {
  std::string build;
  std::string zero_counters;     // A region's statistics before any use, such as SET:0,KIL:0.
  size_t transaction_level = 0;  // The low byte of $TLEVEL.
  size_t out_of_time = 0;        // A byte that is set once the timeout of the present LOCK has passed.
  size_t event = 0;  // A byte that names what is about to interrupt the program, such as Ctrl-C, or is 0.
  unsigned job_interrupt = 0;      // Its value for MUPIP INTRPT.
  size_t job = 0;                  // The value of $JOB.
  std::array<size_t, 2> coding{};  // The functions of ZYENCODE and ZYDECODE, or 0.
  size_t lock_timer = 0;           // The name of the timer of LOCK, for Engine::cancel_timer.
  unsigned timer_event = 0;        // The value of `event` for $ZTIMEOUT.
  size_t local_names = 0;          // How many names in local regions the present LOCK has so far.
  size_t local_locks = 0;          // The head of the list of locks in local regions.
  uint32_t no_timeout = 0;         // The digits of the timeout of a LOCK that has none.
  std::array<size_t, kOperationNames.size()> operations{};  // Each one's entry in the table.
  // The entries of SET $PIECE and SET $EXTRACT, by their count of arguments.
  std::vector<size_t> splices_of_five, splices_of_six;
  size_t merge_operands = 0;       // Such as kVariableFromGlobal. 0 if none was found.
  std::vector<size_t> restarting;  // The functions in which MERGE and the two ZWRITEs look for an event.
  size_t serve_event = 0;          // The function that serves one.
  size_t frame = 0;                // Points to the present frame of M's own stack.
  int level_special = 0;           // Names $ZLEVEL to Operation::get_special.
  int timeout_special = 0;         // And $ZTIMEOUT.
  int horolog_special = 0;         // And $HOROLOG.
  int max_time_special = 0;        // And $ZMAXTPTIME.
  int in_interrupt_special = 0;    // And $ZININTERRUPT.
  int ecode_special = 0;           // And $ECODE.
  int directory_special = 0;       // And $ZGBLDIR.
  int device_special = 0;          // And $IO.
  size_t zshow_writer = 0;         // The function that takes each piece of ZSHOW's output.
  size_t zshow_line_end = 0;  // In that output, the place of a word that is 1 for a piece that ends a line.
  size_t api_handler = 0;     // The function that catches errors in YottaDB's C API.
  size_t error_code = 0;      // Of the error that is being raised.
  size_t error_frame = 0;     // Null unless an $ETRAP is at work, in which the engine refuses a restart.
  size_t restarts = 0;        // Of the present transaction. $TRESTART shows it, up to 4.
  size_t tries = 0;           // Its failed tries, up to 3.
  size_t used_files = 0;      // The list of local files that it has read or changed.
  size_t file_changes = 0;  // In each of those, a word that is 0 until it is changed. Or 0 if none was found.
  size_t key = 0;           // Points to the key of the present reference.
  size_t found_key = 0;     // And to the one that $ORDER or $QUERY has found.
  size_t region = 0;        // And to its region.
  size_t symbols = 0;       // Points to the record of the present local variables. 0 if none was found.
  size_t symbol_table = 0;  // The place of their hash table in that.
  std::array<size_t, kPeekedFields.size()> peeked_ends{};  // Where each ends in its block, or 0 if unknown.
  std::vector<size_t> reference_calls;  // Of the function that reads or writes a remote region.
  std::vector<size_t> opening_calls;    // And of the one that opens it.
  // Of the functions that end a transaction, which the engine also calls unasked, as at ZGOTO.
  std::vector<size_t> commit_calls, roll_back_calls;
  // In YottaDB's C API: the calls that take locks, and those that begin and end transactions.
  std::vector<size_t> api_lock_calls, api_begin_calls, api_commit_calls, api_roll_back_calls;

  std::string text() const;
  static Layout parse(const std::string& text);  // Throws std::runtime_error.
};

struct Settings {
  std::filesystem::path folder;
  std::filesystem::path agent;
  std::string cluster;  // Its id.
  Layout layout;
  std::vector<std::string> databases;  // More file names that mean this cluster.
  // Takes a TSTART that has no list of variables for `TSTART *`, so that a conflict restarts it and raises no
  // TRESTNOT. It is off because a restart repeats any output, which such a TSTART forbids. Turn it on if no
  // such transaction has any, as in VistA, and processes can't be rewound. See journal/m-transactions.md.
  bool restart_all = false;
  bool runs = true;               // If not, each call is awaited.
  bool has_failed_proof = false;  // This engine could not be shown to rewind.
  std::string label;              // The local variable whose value labels the session, or none.
  // A process with no lock goes on after a cut of up to 15 minutes. It is off because a killed one then seems
  // alive for as long. Turn it on at the far end of a link that fails. See journal/outlasting-a-cut.md.
  bool reopens = false;

  // The file in larch.gld. It names the cluster, so that another's directory is not taken for this one's.
  std::string database_name() const;
  bool is_own_database(std::string_view file) const;
  Environment environment() const;
  static Settings from_environment();  // Throws std::runtime_error.
};

// For a file that is_own_database() refuses.
std::string why_not_own(std::string_view file);

// Whether this environment has GT.M count characters, and not bytes.
bool is_utf8_mode();

}  // namespace larch::gtm
