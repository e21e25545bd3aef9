#include "sim/watches/program_watch.h"

#include <algorithm>
#include <span>

#include "sim/describe.h"
#include "sim/history.h"

namespace larch::sim {
namespace {

using Steps = std::span<const Trace::Step>;

bool is_write(const Deed& deed) {
  const auto* command = std::get_if<Command>(&deed);
  return command != nullptr && writes_tree(*command);
}

// Follows which writes no rollback has undone.
class StandingWrites {
 public:
  void add(const Trace::Step& step) {
    if (is_write(step.deed)) writes_.push_back(&step);
    const auto* level = std::get_if<Level>(&step.deed);
    if (level == nullptr) return;
    if (*level == Level::roll_back) writes_.resize(levels_.back());
    *level == Level::begin ? levels_.push_back(writes_.size()) : levels_.pop_back();
  }
  bool is_in_transaction() const { return !levels_.empty(); }
  const std::vector<const Trace::Step*>& all() const { return writes_; }

 private:
  std::vector<const Trace::Step*> writes_;
  std::vector<size_t> levels_;
};

// It takes the steps in *units*, each of which must be of one instant: all that one applied write carried, or
// else one try of a transaction, or else one step. Each gets the earliest version that can explain it.
class ProgramCheck {
 public:
  ProgramCheck(Timeline& timeline, const History& history, const Trace& trace)
      : timeline_(timeline), history_(history), trace_(trace) {}

  void run() {
    for (const size_t carrier : trace_.rewound) {
      const Diary::Write& write = trace_.diary->writes[carrier];
      if (applied(carrier) != nullptr && !write.unknown && !updates_of(write.command).empty())
        fail("was rewound, though {} applied", describe(write.command));
    }
    Steps rest = Steps(trace_.steps).first(trace_.checkpoint.value_or(trace_.steps.size()));
    const auto is_ending = [](const Trace::Step& step) { return std::holds_alternative<Ending>(step.deed); };
    rest = {rest.begin(), std::ranges::find_if(rest, is_ending)};
    for (Steps unit; !(unit = first_unit(rest)).empty(); rest = rest.subspan(unit.size())) {
      const Diary::Write* carrier = applied(unit.front().carrier);
      check_times(unit, carrier);
      carrier != nullptr ? check_carried(unit, *carrier) : check_unsent(unit);
      seen_ = std::max(seen_, floor_);
    }
  }

 private:
  template <class... Args>
  void fail(fmt::format_string<Args...> format, Args&&... args) {
    timeline_.fail("the program of session #{} {}", trace_.diary->number,
                   fmt::format(format, std::forward<Args>(args)...));
  }

  const Diary::Write* applied(std::optional<size_t> carrier) const {
    const Diary::Write* write = carrier ? &trace_.diary->writes[*carrier] : nullptr;
    return write != nullptr && write->effect && write->effect->ok() ? write : nullptr;
  }

  // Empty if that is a transaction that never ended.
  Steps first_unit(Steps steps) const {
    StandingWrites writes;
    for (size_t size = 1; size <= steps.size(); ++size) {
      writes.add(steps[size - 1]);
      const std::optional<size_t> carrier = steps.front().carrier;
      const bool goes_on =
          size < steps.size() && applied(carrier) != nullptr && steps[size].carrier == carrier;
      if (!writes.is_in_transaction() && !goes_on) return steps.first(size);
    }
    return {};
  }

  void check_times(Steps unit, const Diary::Write* carrier) {
    StandingWrites writes;
    floors_.clear();
    for (const Trace::Step& step : unit) {
      writes.add(step);
      if (step.granted_at) floor_ = std::max(floor_, *step.granted_at);
      floors_.push_back(floor_);
      if (carrier != nullptr && !writes.is_in_transaction() && !writes.all().empty()) last_write_ = carrier;
      const auto* reading = std::get_if<Reading>(&step.deed);
      if (reading != nullptr || std::holds_alternative<Input>(step.deed))
        floor_ = std::max(floor_, history_.seen_before(reading != nullptr ? reading->seen : step.time));
      if (reading == nullptr && !std::holds_alternative<Output>(step.deed)) continue;
      // The clock would have shown the same at any time in its tick.
      const Time latest = reading != nullptr ? reading->until : step.time;
      if (last_write_ != nullptr) {
        timeline_.tally("outputs and readings of the clock after writes");
        if (std::min(last_write_->told, reading != nullptr ? last_write_->logged : Time::max()) > latest)
          fail("has a late write: {} came after it {} at {:.6f} s", describe(last_write_->command),
               describe(step.deed), seconds_in(step.time));
      }
      if (!history_.may_exist_by(seen_, latest))
        fail("saw the future: version {}, before it {} at {:.6f} s", seen_, describe(step.deed),
             seconds_in(step.time));
    }
  }

  void check_carried(Steps unit, const Diary::Write& carrier) {
    if (carrier.version <= seen_) fail("saw version {} before its own {}", seen_, carrier.version);
    seen_ = carrier.version;
    Replay replay(history_.tree_at(seen_ - 1));
    for (const Trace::Step& step : unit) {
      if (!replay.bears_out(step.deed))
        fail("is not serial: it {}, in version {}", describe(step.deed), seen_);
    }
    if (replay.tree() != history_.tree_at(seen_)) fail("wrote otherwise than version {}", seen_);
  }

  void check_unsent(Steps unit) {
    StandingWrites writes;
    for (const Trace::Step& step : unit) writes.add(step);
    if (!writes.all().empty()) {
      const Deed& write = writes.all().front()->deed;
      const auto* merge = std::get_if<Merge>(&std::get<Command>(write));
      if (merge == nullptr) return fail("lost a write: it {}", describe(write));
      // A run needn't send one that copies nothing.
      const Trace::Step found_nothing{Observation{Data{merge->source}}, unit.front().time};
      return find_instant({&found_nothing, 1});
    }
    // As on a file, a handler may read a later instant.
    const auto is_handler = [](const Trace::Step& step) {
      return std::holds_alternative<Handler>(step.deed);
    };
    const auto* last = std::get_if<Level>(&unit.back().deed);
    const bool has_committed = last != nullptr && *last == Level::commit;
    if (has_committed) seen_ = std::max(seen_, floor_);
    find_instant({unit.begin(), std::ranges::find_if(unit, is_handler)});
    if (!has_committed) check_each_is_fresh(unit);
  }

  // A try that is rolled back may be of an instant before its inputs. But no answer may miss a write by that.
  void check_each_is_fresh(Steps unit) {
    for (size_t last = 0; last < unit.size(); ++last) {
      const auto* update = std::get_if<Update>(std::get_if<Command>(&unit[last].deed));
      if (update != nullptr && needs_old_value(*update)) return;  // Its sum rests on an earlier answer.
      if (!std::holds_alternative<Observation>(unit[last].deed) || floors_[last] <= seen_) continue;
      const auto is_true_at = [&](Version version) {
        Replay replay(history_.tree_at(version));
        for (const Trace::Step& step : unit.first(last)) replay.bears_out(step.deed);
        return replay.bears_out(unit[last].deed);
      };
      Version version = floors_[last];
      while (version < history_.versions() && !is_true_at(version)) ++version;
      if (version == history_.versions())
        fail("had an answer from before its input: it {} at {:.6f} s", describe(unit[last].deed),
             seconds_in(unit[last].time));
    }
  }

  void find_instant(Steps unit) {
    const Trace::Step* latest_fault = nullptr;
    for (Version version = seen_; version < history_.versions(); ++version) {
      Replay replay(history_.tree_at(version));
      const auto fault =
          std::ranges::find_if(unit, [&](const auto& step) { return !replay.bears_out(step.deed); });
      if (fault == unit.end()) return void(seen_ = version);
      latest_fault = std::max(latest_fault, &*fault);
    }
    fail("had an answer of no instant from version {} on: it {} at {:.6f} s", seen_,
         describe(latest_fault->deed), seconds_in(latest_fault->time));
  }

  Timeline& timeline_;
  const History& history_;
  const Trace& trace_;
  Version seen_ = 0;
  Version floor_ = 0;            // Somebody had seen this before its last input.
  std::vector<Version> floors_;  // The same, at each step of the unit.
  const Diary::Write* last_write_ = nullptr;
};

}  // namespace

Attempt Trace::carry(size_t first, size_t write, bool is_run) {
  Attempt attempt;
  StandingWrites writes;
  for (Step& step : std::span(steps).subspan(first)) {
    step.carrier = write;
    writes.add(step);
    // Only a run assumes its locks.
    if (is_run || !std::holds_alternative<Command>(step.deed) || is_write(step.deed))
      attempt.calls.push_back(step.deed);
  }
  for (const Step* step : writes.all())
    attempt.guards.insert(attempt.guards.end(), step->guards.begin(), step->guards.end());
  return attempt;
}

void Trace::rewind() {
  for (; steps.size() > checkpoint.value(); steps.pop_back()) {
    if (const std::optional<size_t> carrier = steps.back().carrier) rewound.insert(*carrier);
  }
}

void check_program(Timeline& timeline, const History& history, const Trace& trace) {
  ProgramCheck(timeline, history, trace).run();
}

}  // namespace larch::sim
