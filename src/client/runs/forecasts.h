#pragma once

#include <vector>

#include "client/runs/doubts.h"
#include "tree/operations.h"

namespace larch::client {

// Takes what one try did to the counters that it read for what the next will do.
class Forecasts {
 public:
  // `stored` is what the database was found to hold there, if that is at hand.
  void on_set(const Set& set, std::optional<std::string_view> stored);
  void start_over();
  // Whether the try has drawn that record's number from a counter beside it. The next try will draw another.
  bool has_drawn(const Key& record) const;
  // Also learns from how the last call's came out, if this try had its turn.
  std::vector<Forecast> end_try(bool had_turn);

 private:
  struct Change {
    Key key;
    std::string before;
    std::optional<Forecast> forecast;
  };

  std::vector<Change> changes_;
  std::vector<Set> drawn_;  // Each counter, with each value that the try has given it.
  std::vector<Forecast> last_;
  Doubts unforeseeable_;
};

}  // namespace larch::client
