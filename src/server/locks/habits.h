#pragma once

#include <vector>

#include "tree/reader.h"
#include "wire/turn_messages.h"

// What the holders of one lock read, and from that, what the next one will. It affects only speed.
namespace larch::server {

// One of the reads that holders make. Its key may move from turn to turn, as that of the next record does.
struct Habit {
  enum class Move { none, forward, backward, erratic };

  Read read;               // As last made.
  Move move = Move::none;  // Erratic if its last two steps went opposite ways.
  Move last_step = Move::none;
  size_t moving_depth = 0;  // Of the subscript that moves.
  int idle_turns = 0;
};

class Habits {
 public:
  // Takes the reads of one turn, in order, and unchecked.
  void learn(const std::vector<Read>& reads);
  const std::vector<Habit>& all() const { return habits_; }

 private:
  std::vector<Habit> habits_;
};

// Just the keys that the next holder's reads will look at, as fills without ids that don't overlap.
std::vector<wire::Fill> read_for_habits(Reader& tree, const std::vector<Habit>& habits);

}  // namespace larch::server
