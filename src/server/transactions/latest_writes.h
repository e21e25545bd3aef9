#pragma once

#include <deque>
#include <map>

#include "server/transactions/write_window.h"
#include "state/data/writes.h"

namespace larch::server {

// A server's one memory of the latest writes. A follower files each as it applies, so that it can judge, once
// it leads, what was read under the last leader. A leader files each as it is logged, and takes it back if it
// turns out to write nothing.
//
// They are ordered by *dates*, which go on from term to term as input numbers do within one.
// Invariant: every write that has applied since `whole_after_` is filed under its input's date, and any other
// that is filed is pending or taken back.
class LatestWrites {
 public:
  static constexpr size_t kMostSearched = 2048;  // A read must not pay for each write of a flood.

  // `resumed` and `through` are as Applied::place.
  LatestWrites(size_t most_writes, LogPoint resumed);

  // `is_rough` says that the command may write any few of the nodes in its spans.
  void on_logged(LogPoint place, WriteWindow::Writer writer, const std::vector<Span>& spans,
                 const std::vector<WriteSet::Mark>& marks, bool is_rough);
  void on_applied(const state::Writes& writes, LogPoint through);

  // Whether every write after that place has been added.
  bool has_all_after(LogPoint place) const;
  // The writes with later dates are those after that place. Without a term, none is.
  InputNumber date_of(LogPoint place) const;
  // As WriteWindow's. Pending writes are logged, and settled ones have applied.
  WriteWindow::Findings check(const FlatReads& reads, WriteWindow::Writer reader, InputNumber checked);
  // The same, among the writes that this server has logged in that term. It gives inputs, and not dates.
  bool search(const Span& span, Term term, const InputNumber& needless, size_t& steps_left,
              absl::FunctionRef<void(const WriteWindow::Seen&)> visit);
  // What has been filed over the span since that place, up to a date. Or else the whole span.
  std::vector<Span> writes_over(const Span& span, LogPoint since, InputNumber until = WriteWindow::kEnd);

 private:
  struct Pending {
    InputNumber date;
    bool is_rough = false;
  };

  void reach(Term term);
  void take_back_before(InputNumber date);
  WriteWindow* window_for(LogPoint place);

  WriteWindow window_;
  WriteWindow finer_;  // What the rough ones that it has logged really wrote.
  std::deque<Pending> pending_;
  Term led_;                            // The last in which it has logged a write.
  std::map<Term, InputNumber> starts_;  // The dates of the terms' first entries.
  InputNumber last_date_;
  LogPoint whole_after_;  // None, until a term begins.
};

}  // namespace larch::server
