#pragma once

#include <memory>

#include "sim/replay.h"

namespace larch::sim {

class History;

// All that an M program has done and been told, less what was rewound.
struct Trace {
  struct Step {
    Deed deed;
    Time time{};
    std::optional<size_t> carrier;        // The last of Diary::writes that was sent for it.
    std::vector<Hold> guards;             // The locks under which it wrote.
    std::shared_ptr<Version> granted_at;  // For a lock that it awaited.
  };

  // That write is about to be sent for the steps from `first` on.
  Attempt carry(size_t first, size_t write, bool is_run);
  void rewind();

  size_t number = 0;
  const Diary* diary = nullptr;
  std::vector<Step> steps;
  std::optional<size_t> checkpoint;  // The steps from there on may yet be undone.
  std::set<size_t> rewound;          // Carriers.
};

// Fails unless the program could have had every answer by waiting for each call, and each of its writes had
// applied, once, by its next output or reading of the clock. Call it when the log has borne out all answers.
void check_program(Timeline& timeline, const History& history, const Trace& trace);

}  // namespace larch::sim
