#pragma once

#include "bench/clinic/clinic_actions.h"
#include "bench/options.h"

// The main job: views and edits of patients' charts, beside polled queues and a changing dictionary.
namespace larch::bench {

struct ClinicOptions {
  RunOptions run{.sessions = 6000, .seconds = 20, .warm_up = 3};
  double rate = 80000;  // Requests a second in the serial style. The pipelined style does the same actions.
  double think = 2;     // The mean, in seconds.
  double edit_share = 0.4;  // Of actions. That makes about one request in ten a write or a lock.
  Style style = Style::serial;
  ClinicMix mix;
  int64_t patients = 0;  // To load. Zero for so many that about 3% of opens meet another editor.
  bool allow_lost_sessions = false;
  double progress = 0;  // Every so many seconds, each thread prints a report of them. Zero for never.
  Observer* observer = nullptr;
};

int64_t patients_for(const ClinicOptions& options);

void clear_clinic(Target& target);
// Returns the number of nodes. A load in one part clears the old data first.
uint64_t load_clinic(Target& target, const ClinicOptions& options);
// The seed and size of the loaded data. Throws if there is none.
ClinicData loaded_clinic(Target& target);

// Ends by checking that no lock is left behind.
Report run_clinic(Target& target, const ClinicOptions& options);

// Checks the whole database against itself, and against the saves in the report, which may be empty.
// Failures are added to the report. If a load is running, one that says so takes their place.
void check_clinic(Target& target, Report& report, bool allow_lost_sessions);

}  // namespace larch::bench
