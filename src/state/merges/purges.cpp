#include "state/merges/purges.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.h"
#include "base/planted.h"

namespace larch::state {
namespace {

constexpr MarksId kFirstPurgeMarks{0xc000};  // Those below are the merges' and the running kills'.

}  // namespace

std::vector<Update> UpdateRows::load(const Rows& rows) {
  std::vector<Update> all;
  for (count = 0; auto some = rows.find<std::vector<Update>>(Table::staged_updates, *this); ++count)
    std::ranges::move(*some, std::back_inserter(all));
  return all;
}

void UpdateRows::add(Ledger& ledger, const std::vector<Update>& updates) {
  if (updates.empty()) return;
  ledger.insert(Table::staged_updates, *this, updates);
  ++count;
}

void UpdateRows::erase(Ledger& ledger) {
  while (count > 0) {
    --count;
    ledger.erase(Table::staged_updates, *this);
  }
}

Purges::Purges(const Options& options, Ledger& ledger, const Rows& rows, TreeWriter& writer)
    : options_(options), ledger_(ledger), writer_(writer), jobs_(rows.only<std::vector<Job>>(Table::purges)) {
  for (Job& job : jobs_) {
    const auto kills = std::make_shared<KillSet>();
    for (const Update& update : job.rows.load(rows)) {
      if (removes(update)) kills->add(update);
    }
    job.kill.only = kills;
  }
}

void Purges::start(const Purge& purge) {
  LARCH_CHECK(has_place() && purge.kills->size() > 0);
  jobs_.push_back({purge.rows, {purge.kills->reach(), {}, purge.kills}});
  changed_ = true;
  writer_.writes().add(purge.kills);
  writer_.recorder().add_purge(purge.kills);
}

void Purges::uncover(std::string_view key) {
  if (planted(Bug::write_under_purge)) return;
  for (Job& job : jobs_) {
    if (!job.kill.left.contains(key)) continue;
    size_t one = 1;
    if (std::optional<Span> killed = job.kill.only->around(key)) settle(job.kill, *std::move(killed), one);
  }
}

bool Purges::settle(const Span& span, size_t& most) {
  return std::ranges::all_of(jobs_, [&](Job& job) { return settle(job.kill, span, most); });
}

// Neither a mark nor what is left ever begins or ends inside a kill.
bool Purges::settle(RunningKill& purge, Span span, size_t& most) {
  span = common(span, purge.left);
  std::vector<Span> due;
  Span done;
  std::vector<Update> next = purge.only->within(span, 1);
  if (next.empty()) return true;
  done.begin = key_of(next.front()).bytes;
  for (Marks marks(writer_.pending(), purge.marks); !next.empty() && most > 0; --most) {
    const Span* mark = marks.covering(key_of(next.front()).bytes);
    done.end = mark != nullptr ? mark->end : due.emplace_back(span_of(next.front())).end;
    span.begin = done.end;
    next = purge.only->within(span, 1);
  }
  for (Span& killed : due) writer_.pending().clear(std::move(killed));
  // Marks that it has only passed are joined, so that the next try gets further.
  if (!due.empty() || !next.empty()) mark_done(purge, std::move(done));
  return next.empty();
}

void Purges::mark_done(RunningKill& purge, Span done) {
  if (done.empty()) return;
  if (done.begin <= purge.left.begin) {
    const std::vector<Update> next = purge.only->within({done.end, purge.left.end}, 1);
    purge.left.begin = next.empty() ? purge.left.end : key_of(next.front()).bytes;
    changed_ = true;
    return;
  }
  for (MarksId free = kFirstPurgeMarks; !purge.marks; ++free) {
    if (std::ranges::any_of(jobs_, [&](const Job& other) { return other.kill.marks == free; })) continue;
    purge.marks = free;
    changed_ = true;
  }
  add_mark(writer_.pending(), purge.marks, std::move(done));
}

void Purges::step() {
  if (jobs_.empty()) return;
  Job& job = jobs_.front();
  size_t most = options_.commit_step.nodes;
  if (!settle(job.kill, job.kill.left, most)) return;
  drop_marks(writer_.pending(), job.kill.marks);
  job.rows.erase(ledger_);
  jobs_.erase(jobs_.begin());
  changed_ = true;
}

std::vector<Update> Purges::next_step() const {
  if (jobs_.empty()) return {};
  return jobs_.front().kill.only->within(jobs_.front().kill.left, options_.commit_step.nodes);
}

void Purges::add_to(Running& running) const {
  for (const Job& job : jobs_) {
    if (!job.kill.left.empty()) running.kills.push_back(job.kill);
  }
}

bool Purges::save() {
  if (!std::exchange(changed_, false)) return false;
  jobs_.empty() ? ledger_.erase(Table::purges, OnlyRow{}) : ledger_.put(Table::purges, OnlyRow{}, jobs_);
  return true;
}

}  // namespace larch::state
