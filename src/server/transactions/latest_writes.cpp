#include "server/transactions/latest_writes.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace larch::server {
namespace {

constexpr size_t kMostTerms = 1024;

using Effect = WriteWindow::Effect;

}  // namespace

LatestWrites::LatestWrites(size_t most_writes, LogPoint resumed)
    : window_(most_writes), finer_(most_writes), whole_after_(resumed) {
  reach(resumed.term);
}

void LatestWrites::reach(Term term) {
  if (!term || (!starts_.empty() && starts_.rbegin()->first >= term)) return;
  take_back_before(WriteWindow::kEnd);  // They were lost with its lead.
  starts_[term] = ++last_date_;
  if (starts_.size() > kMostTerms) starts_.erase(starts_.begin());
  if (!whole_after_) whole_after_ = {term};
}

void LatestWrites::on_logged(LogPoint place, WriteWindow::Writer writer, const std::vector<Span>& spans,
                             const std::vector<WriteSet::Mark>& marks, bool is_rough) {
  LARCH_CHECK(!starts_.empty() && starts_.rbegin()->first == place.term);
  const InputNumber date = starts_.rbegin()->second + place.input.value;
  LARCH_CHECK(date > last_date_ && marks.size() == spans.size());
  led_ = place.term;
  last_date_ = date;
  if (pending_.empty()) window_.settle_through(date - 1);
  pending_.push_back({date, is_rough});
  for (size_t at = 0; at < spans.size(); ++at)
    window_.add(date, writer, spans[at], marks[at], is_rough ? Effect::elsewhere : Effect::sure);
}

void LatestWrites::take_back_before(InputNumber date) {
  for (; !pending_.empty() && pending_.front().date < date; pending_.pop_front())
    window_.take_back(pending_.front().date);
  window_.settle_through(pending_.empty() ? WriteWindow::kEnd : pending_.front().date - 1);
}

// For the writes of the request that has applied there. None, if they are filed already.
WriteWindow* LatestWrites::window_for(LogPoint place) {
  if (!place) return nullptr;
  reach(place.term);
  LARCH_CHECK(place.term == starts_.rbegin()->first);
  const InputNumber date = starts_.rbegin()->second + place.input.value;
  if (place.term != led_) {
    last_date_ = date;
    return &window_;
  }
  take_back_before(date);
  LARCH_CHECK(!pending_.empty() && pending_.front().date == date);  // Nothing writes what was not foreseen.
  const bool is_rough = pending_.front().is_rough;
  pending_.pop_front();
  return is_rough && !planted(Bug::forget_finer_writes) ? &finer_ : nullptr;
}

void LatestWrites::on_applied(const state::Writes& writes, LogPoint through) {
  using Kind = state::Writes::Kind;
  WriteWindow* window = nullptr;
  writes.for_each(
      [&](const state::Writes::Write& write) {
        const auto& [author, kind, span, result] = write;
        // One that was recovered from escrow may have been told, and read, at an earlier place.
        const bool is_sure = kind != Kind::some_sets && author.place.input;
        window->add(starts_.rbegin()->second + author.place.input.value, {author.session, author.number},
                    span, kind == Kind::removal, is_sure ? Effect::sure : Effect::unsure);
      },
      [&](const state::Writes::Author& author) { return (window = window_for(author.place)) != nullptr; });
  reach(through.term);
  LARCH_CHECK(through || pending_.empty());
  if (through) take_back_before(date_of(through) + 1);
}

WriteWindow::Findings LatestWrites::check(const FlatReads& reads, WriteWindow::Writer reader,
                                          InputNumber checked) {
  WriteWindow::Findings found = window_.check(reads, reader, checked);
  if (found.is_told_elsewhere && !(found.settled && found.settled->is_sure)) {
    std::optional<WriteWindow::Finding> finer = finer_.check(reads, reader, checked).settled;
    if (finer && (finer->is_sure || !found.settled)) found.settled = std::move(finer);
  }
  return found;
}

bool LatestWrites::search(const Span& span, Term term, const InputNumber& needless, size_t& steps_left,
                          absl::FunctionRef<void(const WriteWindow::Seen&)> visit) {
  if (term != led_) return true;
  const InputNumber start = starts_.at(term);
  const auto date_of_needless = [&] { return start + std::min(needless.value, last_date_ - start); };
  InputNumber since = date_of_needless();
  return window_.search(span, since, steps_left, [&](WriteWindow::Seen seen) {
    seen.input = {seen.input - start};
    visit(seen);
    since = date_of_needless();
  });
}

std::vector<Span> LatestWrites::writes_over(const Span& span, LogPoint since, InputNumber until) {
  if (!has_all_after(since)) return {span};
  std::vector<Span> found;
  size_t steps_left = kMostSearched;
  const bool is_whole = window_.search(span, date_of(since), steps_left, [&](const WriteWindow::Seen& write) {
    if (write.input <= until) found.push_back({std::string(write.begin), std::string(write.end)});
  });
  return is_whole ? found : std::vector{span};
}

bool LatestWrites::has_all_after(LogPoint place) const {
  return (whole_after_ && place >= whole_after_ && starts_.contains(place.term)) ||
         planted(Bug::trust_missed_writes);
}

InputNumber LatestWrites::date_of(LogPoint place) const {
  const auto start = starts_.lower_bound(place.term);
  if (!place || start == starts_.end()) return WriteWindow::kEnd;
  if (start->first != place.term) return start->second - 1;
  // A leader's last inputs may have been lost with it.
  const InputNumber last =
      std::next(start) == starts_.end() ? WriteWindow::kEnd : std::next(start)->second - 1;
  return start->second + std::min(place.input.value, last - start->second);
}

}  // namespace larch::server
