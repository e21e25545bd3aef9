#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/time.h"

namespace larch::bench {

// Where the charts lie. It is chosen when they are loaded.
struct ChartLayout {
  int depth = 1;         // The patient's number is this subscript, from 1 to 3.
  bool indexed = false;  // Each action first looks its patient up by name.
  bool shelved = false;  // They lie on shelves that are all alike, as in phantom tables.
};

// The ways in which one hospital's traffic differs from another's. The defaults are the plain clinic.
struct ClinicMix {
  ChartLayout layout;
  double dictionary_edits = 1;  // A second.
  bool hot_edits = false;       // They fall on the definitions that are read most.
  bool tangled_saves =
      false;  // They also kill, read between their writes, and take nested and repeated locks.
  bool header_saves = false;   // Each also adds a record to a file under that file's header lock.
  bool audited_views = false;  // Each writes a row.
  bool bursts = false;

  static ClinicMix drawn_from(uint64_t seed);
  // Those that differ from the defaults, by their options' names.
  std::map<std::string, std::string> settings() const;

  // When an arrival comes that would come after `even` at the mean rate.
  Duration arrival(Duration even) const;
};

}  // namespace larch::bench
