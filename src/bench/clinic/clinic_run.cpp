#include <fmt/core.h>

#include <cmath>

#include "bench/clinic/clinic.h"
#include "bench/clinic/header_file.h"
#include "bench/trip.h"

namespace larch::bench {
namespace {

constexpr double kViewSkew = 0.99;
constexpr double kEditSkew = 0.5;
constexpr double kColdViewShare = 0.2;  // Drawn uniformly.
constexpr double kColdEditShare = 0.5;
constexpr double kMostEntriesRead = 8;
constexpr double kHeaderLocksPerSecond = 20;
constexpr double kMostHeaderLockShare = 0.25;  // Of saves, which matters only at a low rate.
constexpr double kMessagesPerLane = 20;  // A second: what one serial poller keeps up with over a network.
constexpr auto kPatientLockWait = 5s;
constexpr Duration kPollPeriod = 200ms;
constexpr double kAddsPerFile = 20;       // A second, with header saves.
constexpr double kEditsPerEditor = 6.25;  // A second. Each editor has fields of its own.
constexpr Duration kLatestStart = 5s;     // After the end, for an action that found no free session.
constexpr double kRequestsPerThread = 200000;

// Chooses each action, from the data's shape alone.
class Chooser {
 public:
  struct Action {
    bool edits;
    int64_t patient;
    int64_t entries;
  };

  Chooser(const ClinicData& data, double edit_share)
      : data_(data),
        edit_share_(edit_share),
        viewed_(data.patients(), kViewSkew),
        edited_(data.patients(), kEditSkew) {}

  Action draw(Random& random) const {
    const bool edits = random.chance(edit_share_);
    const int64_t patient = random.chance(edits ? kColdEditShare : kColdViewShare)
                                ? random.between(1, data_.patients())
                                : (edits ? edited_ : viewed_).draw(random);
    const auto wanted = static_cast<int64_t>(random.power_law(1, kMostEntriesRead + 1, 1));
    return {edits, patient, std::min(wanted, data_.loaded_entries(patient))};
  }

  double mean_requests(const ClinicMix& mix) const {
    constexpr int kSamples = 50000;
    Random random(data_.seed());
    const int64_t per_edit = ClinicActions::kOtherRequestsPerEdit +
                             (mix.tangled_saves ? ClinicActions::kTangledRequests : 0) +
                             (mix.header_saves ? HeaderFiles::kRequestsPerAdd : 0);
    const int64_t per_view = mix.audited_views ? 1 : 0;
    int64_t requests = 0;
    for (int sample = 0; sample < kSamples; ++sample) {
      const Action action = draw(random);
      requests += ClinicActions::kHeaderReads + action.entries * ClinicActions::kReadsPerEntry +
                  (action.edits ? per_edit : per_view) + (data_.layout().indexed ? 1 : 0);
    }
    return static_cast<double>(requests) / kSamples;
  }

 private:
  const ClinicData& data_;
  double edit_share_;
  Zipf viewed_;
  Zipf edited_;
};

// What every thread of a part shares.
struct Clinic {
  Clinic(const ClinicOptions& chosen, const ClinicData& loaded, ClinicActions& chosen_actions)
      : options(chosen),
        data(loaded),
        chooser(data, options.edit_share),
        actions(chosen_actions),
        actions_per_second(options.rate / chooser.mean_requests(options.mix)),
        lanes(static_cast<int64_t>(std::ceil(actions_per_second * options.edit_share / kMessagesPerLane))),
        files(static_cast<int64_t>(std::ceil(actions_per_second * options.edit_share / kAddsPerFile))),
        header_files(keys::kFiles, files, options.allow_lost_sessions),
        header_lock_share(std::min(kMostHeaderLockShare,
                                   kHeaderLocksPerSecond / (actions_per_second * options.edit_share))),
        run(options.run.start_at > 0 ? std::llround(options.run.start_at * 1000)
                                     : std::chrono::system_clock::now().time_since_epoch() / 1ms) {}

  const ClinicOptions& options;
  const ClinicData& data;
  Chooser chooser;
  ClinicActions& actions;
  double actions_per_second;
  int64_t lanes;
  int64_t files;
  HeaderFiles header_files;
  double header_lock_share;
  int64_t run;  // Marks this run's orders.
};

// One thread's share of the clinic. Actions arrive at random, whatever the database does, and each takes the
// session that has been free longest.
class Ward {
 public:
  Ward(Clinic& clinic, Worker& worker, int workers)
      : clinic_(clinic),
        worker_(worker),
        meter_(worker.meter()),
        part_(clinic.options.run.part),
        number_(part_.number + int64_t{part_.count} * worker.number()),
        wards_(int64_t{part_.count} * workers),
        ledger_(meter_.report.parts[part_.number]),
        random_(hash_of(clinic.options.run.seed, clinic.run, number_)) {}

  Task<> run(Schedule schedule) {
    meter_.follow(schedule);
    meter_.observer = clinic_.options.observer;
    for (Terminal& terminal : worker_.terminals()) {
      terminal.defer_writes(clinic_.options.run.deferring);
      free_.push_back(&terminal);
    }
    // Lanes go to parts first, so that parts agree on them whatever their numbers of threads.
    for (int64_t lane = number_ + 1; lane <= clinic_.lanes; lane += wards_) {
      worker_.spawn(poll(worker_.add_terminal(), lane));
    }
    const ClinicMix& mix = clinic_.options.mix;
    const auto editors =
        std::min(kEntryFields, static_cast<int64_t>(std::ceil(mix.dictionary_edits / kEditsPerEditor)));
    for (int64_t editor = 0; number_ == 0 && editor < editors; ++editor) {
      worker_.spawn(maintain_dictionary(worker_.add_terminal(), editor, editors));
    }
    if (clinic_.options.progress > 0) worker_.spawn(print_progress(duration_of(clinic_.options.progress)));

    const double gap = static_cast<double>(wards_) / clinic_.actions_per_second;
    Duration even{};
    const auto next = [&] {
      return schedule.start + mix.arrival(even += duration_of(random_.exponential(gap)));
    };
    Instant due = next();
    for (; !meter_.ends_before(due); due = next()) {
      if (!co_await wait_for_turn(due)) break;
      Terminal& terminal = *free_.front();
      free_.pop_front();
      worker_.spawn(serve(terminal, due));
    }
    for (; !meter_.ends_before(due); due = next()) {
      ++meter_.report[Count::unstarted_actions];
      meter_.wait(Wait::start_delay, due, BootClock::now() - due);
    }
  }

 private:
  // Borrows the meter's figures, so that each line has only its own period's, and gives them back at the end.
  Task<> print_progress(Duration period) {
    Report borrowed;
    for (Instant from = meter_.schedule().from; from + period < meter_.schedule().end;) {
      co_await worker_.sleep_until(from + period);
      Report recent;
      recent.measured = BootClock::now() - from;
      recent.waits.swap(meter_.report.waits);
      recent.counts.swap(meter_.report.counts);
      borrowed.add(recent);
      recent.failures = meter_.report.failures;
      fmt::print("{}", to_json(recent));
      static_cast<void>(std::fflush(stdout));
      from += recent.measured;
    }
    meter_.report.add(borrowed);
  }

  // False if the run is so far behind that the action is given up.
  Task<bool> wait_for_turn(Instant due) {
    constexpr int kMostStartsInATurn = 8;  // Lets answers in between late starts.
    if (due > BootClock::now() || ++starts_in_turn_ == kMostStartsInATurn) {
      starts_in_turn_ = 0;
      co_await worker_.sleep_until(due);
    }
    while (BootClock::now() < meter_.schedule().end + kLatestStart) {
      if (!free_.empty()) co_return true;
      co_await worker_.sleep_until(BootClock::now() + 200us);
    }
    co_return false;
  }

  // Records a failure, and leaves the terminal with a session that holds no lock.
  Task<> guarded(Terminal& terminal, Task<> action) {
    try {
      co_await action;
      co_return;
    } catch (const WrongAnswer& error) {
      meter_.report.fail(error.what());
    } catch (const SessionLost& error) {
      ++meter_.report[Count::lost_sessions];
      if (!clinic_.options.allow_lost_sessions)
        meter_.report.fail(fmt::format("a session was lost: {}", error.what()));
    }
    terminal.replace_session();
  }

  Task<> serve(Terminal& terminal, Instant due) {
    const Chooser::Action action = clinic_.chooser.draw(random_);
    meter_.wait(Wait::start_delay, due, BootClock::now() - due);
    terminal.begin(due);
    Task<> work = action.edits ? edit(terminal, action, due) : view(terminal, action, due);
    co_await guarded(terminal, std::move(work));
    free_.push_back(&terminal);
  }

  Task<> view(Terminal& terminal, Chooser::Action action, Instant due) {
    co_await clinic_.actions.look_up(terminal, action.patient);
    co_await clinic_.actions.read_chart(terminal, action.patient, action.entries);
    if (clinic_.options.mix.audited_views) {
      const Key row = Key::of(keys::kAudit, clinic_.run, part_.number, number_, ++audit_rows_);
      co_await terminal.set(row, std::to_string(action.patient));
      co_await terminal.barrier();
      ++meter_.report[Count::audit_rows];
    }
    meter_.action(Wait::view, due, terminal.last_end());
  }

  Task<> edit(Terminal& terminal, Chooser::Action action, Instant due) {
    co_await clinic_.actions.look_up(terminal, action.patient);
    // Like a real program, it tries the lock first, so that it can tell the user why it is waiting.
    Result lock = co_await terminal.lock(clinic_.data.chart(action.patient), 0ms);
    const bool contended = !lock.ok();
    if (contended) lock = co_await terminal.lock(clinic_.data.chart(action.patient), kPatientLockWait);
    if (!lock.ok()) {
      meter_.wait(Wait::contended_open, due, terminal.last_end() - due);
      meter_.count(Count::abandoned_opens, due);
      co_return;
    }
    const ChartHeader header = co_await clinic_.actions.read_chart(terminal, action.patient, action.entries);
    clinic_.actions.claim(action.patient, header);
    if (contended) {
      meter_.wait(Wait::contended_open, due, terminal.last_end() - due);
    } else {
      meter_.action(Wait::open, due, terminal.last_end());
    }
    const Instant decided =
        terminal.last_end() + duration_of(clinic_.options.think * (0.5 + random_.fraction()));
    co_await worker_.sleep_until(decided);
    terminal.begin(decided);
    const uint64_t commands = terminal.commands();
    co_await save(terminal, action.patient, header);
    if (meter_.schedule().measures(decided))
      meter_.report[Count::save_calls] += terminal.commands() - commands;
    meter_.action(Wait::save, decided, terminal.last_end());
  }

  Task<> save(Terminal& terminal, int64_t patient, ChartHeader header) {
    ClinicActions& actions = clinic_.actions;
    const bool adds_to_file = clinic_.options.mix.header_saves;
    if (adds_to_file) {
      co_await clinic_.header_files.add(terminal, random_.between(1, clinic_.files), std::to_string(patient));
    }
    Task<OrderNumber> numbering = !adds_to_file && random_.chance(clinic_.header_lock_share)
                                      ? actions.number_under_header_lock(terminal)
                                      : actions.number_by_increment(terminal);
    const OrderNumber taken = co_await numbering;
    const int64_t number = taken.number;
    const OrderRecord order{number, patient, header.entries + 1, clinic_.run, part_.number};
    try {
      co_await actions.save(terminal, order, header, random_.between(1, clinic_.lanes), taken.unsaved_header);
    } catch (const SessionLost&) {
      ledger_.interrupted.push_back(number);
      throw;
    }
    ledger_.add(number);
  }

  // Runs the job about once a period until the run ends. A late job doesn't make the next one early.
  Task<> repeat(Terminal& terminal, Duration period, std::function<Task<>()> job) {
    const auto pause = [&] {
      return std::chrono::duration_cast<Duration>(period * (0.5 + random_.fraction()));
    };
    for (Instant due = meter_.schedule().start + pause(); due < meter_.schedule().end;
         due = BootClock::now() + pause()) {
      co_await worker_.sleep_until(due);
      terminal.begin(due);
      co_await guarded(terminal, job());
    }
  }

  Task<> poll(Terminal& terminal, int64_t lane) {
    return repeat(terminal, kPollPeriod, [this, &terminal, lane]() -> Task<> {
      for (bool more = true; more && terminal.last_end() < meter_.schedule().end;) {
        more = co_await clinic_.actions.deliver(terminal, lane);
        terminal.begin(terminal.last_end());
      }
    });
  }

  Task<> maintain_dictionary(Terminal& terminal, int64_t editor, int64_t editors) {
    const ClinicMix& mix = clinic_.options.mix;
    const Duration period = duration_of(static_cast<double>(editors) / mix.dictionary_edits);
    return repeat(terminal, period, [this, &terminal, &mix, editor, editors] {
      const int64_t file = mix.hot_edits ? clinic_.data.file_of(0, random_.between(0, INT32_MAX))
                                         : random_.between(1, kDictionaryFiles);
      const int64_t field = editor + editors * random_.between(0, (kEntryFields - 1 - editor) / editors);
      return clinic_.actions.change_definition(terminal, file, field);
    });
  }

  Clinic& clinic_;
  Worker& worker_;
  Meter& meter_;
  Part part_;
  int64_t number_;
  int64_t wards_;
  Ledger& ledger_;
  Random random_;
  std::deque<Terminal*> free_;
  int64_t audit_rows_ = 0;
  int starts_in_turn_ = 0;
};

// Runs while the sessions are still open, since closing them would free a forgotten lock. The wait covers
// other parts' last edits, and the leases of lost sessions.
Task<> check_no_lock_is_left(Terminal& terminal, Duration think, std::vector<std::string>& failures) {
  const auto wait = std::chrono::duration_cast<std::chrono::milliseconds>(3 * think + 3 * kSessionLease);
  terminal.begin({});
  try {
    for (const std::string_view global : {keys::kCharts, keys::kOrders, keys::kFiles}) {
      const Result lock = co_await terminal.lock(Key::of(global), wait, LockMode::shared);
      if (!lock.ok()) failures.push_back(fmt::format("a lock was left behind in ^{}", global));
      co_await terminal.unlock(Key::of(global), LockMode::shared);
    }
  } catch (const SessionLost& error) {
    failures.push_back(fmt::format("the locks couldn't be checked: {}", error.what()));
  }
}

}  // namespace

std::unique_ptr<ClinicActions> Target::own_actions(const ClinicData& /*data*/, bool /*saves_may_break*/) {
  return nullptr;
}

int64_t patients_for(const ClinicOptions& options) {
  if (options.patients > 0) return options.patients;
  constexpr double kRequestsPerEdit = 280;  // Of all kinds, for each edit.
  constexpr double kPatientsPerLock = 45;
  constexpr double kLeastHold = 0.05;
  const double locks_held = options.rate / kRequestsPerEdit * (options.think + kLeastHold);
  return std::max<int64_t>(std::llround(locks_held * kPatientsPerLock / 1000), 1) * 1000;
}

Report run_clinic(Target& target, const ClinicOptions& options) {
  const ClinicData data = loaded_clinic(target);
  ClinicActions styled(data, options.style, options.mix.tangled_saves, options.allow_lost_sessions);
  const auto own = target.own_actions(data, options.allow_lost_sessions);
  Clinic clinic(options, data, own ? *own : styled);
  const RunOptions& run = options.run;
  Crew crew =
      make_crew(target, run, std::llround(std::ceil(options.rate / run.part.count / kRequestsPerThread)));
  crew.open_sessions(run.own_sessions());

  TripProbe trips(run);
  const Schedule schedule = schedule_of(run);
  trips.start(schedule);
  std::vector<std::optional<Ward>> wards(crew.size());
  crew.run([&](Worker& worker) {
    return wards[worker.number()].emplace(clinic, worker, crew.size()).run(schedule);
  });
  Report report = crew.report();
  trips.add_to(report);

  std::vector<std::string> failures;
  if (target.has_whole_tree()) {
    crew.run([&](Worker& worker) -> Task<> {
      if (worker.number() == 0)
        co_await check_no_lock_is_left(worker.add_terminal(), duration_of(options.think), failures);
    });
  }
  for (std::string& failure : failures) report.fail(std::move(failure));
  // A session that was lost while idle shows only now.
  for (int64_t lost = crew.close_sessions(); lost > 0; --lost) {
    ++report[Count::lost_sessions];
    if (!options.allow_lost_sessions) report.fail("an idle session was lost");
  }

  report.workload = "clinic";
  report.settings = {{"style", options.style == Style::serial ? "serial" : "pipelined"},
                     {"rate", fmt::format("{:.0f}", options.rate)},
                     {"sessions", std::to_string(run.sessions)},
                     {"think", fmt::format("{:g}", options.think)},
                     {"edit-share", fmt::format("{:g}", options.edit_share)},
                     {"patients", std::to_string(data.patients())},
                     {"seed", std::to_string(data.seed())},
                     {"parts", std::to_string(run.part.count)},
                     {"run", std::to_string(clinic.run)}};
  if (own) report.settings["style"] = "m";
  if (run.deferring == Deferral::yes) report.settings["deferred"] = "writes";
  ClinicMix mix = options.mix;
  mix.layout = data.layout();
  report.settings.merge(mix.settings());
  return report;
}

}  // namespace larch::bench
