#pragma once

#include "sim/m/mumps.h"

// The actions of bench/hospital/routines, with the same locks, writes, readings of the clock and output. They
// read fewer tables that never change.
namespace larch::sim::hospital {

// What a terminal remembers between its actions.
struct Desk {
  int64_t user = 1;
  int64_t patient = 1;
  std::map<std::string, int64_t> last;  // The record that it added to each file.
  bool is_ordering = false;
  bool uses_transactions = false;
  bool times_its_adds = false;  // By a fine clock, which ends its run with the new record locked.
  Duration lock_timeout = 3s;
  Duration step = 100us;  // Of computing, for a field or a subscriber.
};

std::vector<Update> initial_nodes();
std::vector<std::string> thirty_actions();  // In an order in which a user can do them.
Key header_of(const std::string& file);     // It counts the file's records.
Desk act(Mumps& m, Desk desk, const std::string& action);

// ZHTASK's manager, and a worker. Each goes on until it would pause, or has done so many, and says how many.
int manage_tasks(Mumps& m, int most);
int run_tasks(Mumps& m, int most);

}  // namespace larch::sim::hospital
