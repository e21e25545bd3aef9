#pragma once

#include <memory>
#include <string>

#include "state/data/overlay.h"

// Which parts of a running merge's source are done with, ahead of its steps: spans that don't overlap. There
// can be any number, so they are kept in the store, where a view captures them with the nodes.
namespace larch::state {

// Names one merge's marks. None, while it has no marks.
using MarksId = Id<struct MarksTag>;

// The keys of every merge's marks.
Span all_marks();

void add_mark(Overlay& pending, MarksId marks, Span done);
void drop_marks(Overlay& pending, MarksId marks);

// The marks as they were when this was made.
class Marks {
 public:
  Marks(Reader& store, MarksId marks);

  // The mark that holds this key of the source, or null. It lasts until the next call. Rising keys are
  // cheapest.
  const Span* covering(std::string_view key);
  // The most that lies under no mark, around a key that does.
  Span gap_around(std::string_view key);

 private:
  const std::string prefix_;
  std::unique_ptr<Cursor> cursor_;
  std::string asked_;  // `next_` is the first mark that ends after this key.
  Span next_;
};

}  // namespace larch::state
