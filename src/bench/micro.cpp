#include "bench/micro.h"

#include <fmt/core.h>

#include "bench/clinic/header_file.h"
#include "bench/clinic/known.h"
#include "bench/loader.h"
#include "bench/random.h"
#include "bench/trip.h"

namespace larch::bench {
namespace {

constexpr std::string_view kGlobal = "ZBMIX";
constexpr int64_t kOrders = 20;
constexpr int64_t kFields = 5;
constexpr double kSkew = 0.99;
constexpr size_t kStampBytes = 8;
constexpr int kSessionsPerThread = 16;
constexpr int kMostThreads = 8;
constexpr int kLocalAnswersInATurn = 64;

bool takes_turns(Micro kind) { return kind == Micro::lock || kind == Micro::add; }
Key counter_of(int64_t patient) { return Key::of(kGlobal, patient, "CNT"); }

struct Field {
  int64_t patient;
  int64_t order;
  int64_t field;

  Key key() const { return Key::of(kGlobal, patient, "ORD", order, field); }
};

// A value is 40 to 100 bytes: a stamp that each write chooses, and text that follows from stamp and key.
class Values {
 public:
  explicit Values(uint64_t seed) : text_(seed) {}

  std::string make(const Field& field, uint64_t bits) const {
    const std::string_view stamp = text_.text(bits, kStampBytes);
    return std::string(stamp).append(body(field, stamp));
  }
  bool fits(const Field& field, std::string_view value) const {
    return value.size() > kStampBytes &&
           value.substr(kStampBytes) == body(field, value.substr(0, kStampBytes));
  }

 private:
  std::string_view body(const Field& field, std::string_view stamp) const {
    uint64_t stamp_bits = 0;
    for (const char letter : stamp) stamp_bits = stamp_bits << 8U | static_cast<uint8_t>(letter);
    const uint64_t hash = hash_of(field.patient, field.order, field.field, stamp_bits);
    return text_.text(hash, 40 - kStampBytes + (hash >> 32U) % 61);
  }

  TextSource text_;
};

class MicroRun {
 public:
  explicit MicroRun(const MicroOptions& options)
      : options_(options),
        values_(options.run.seed),
        patients_(options.patients, kSkew),
        counters_(options.patients),
        tallies_(options.patients + 1) {}

  Task<> run(Worker& worker, Terminal& terminal) {
    Meter& meter = worker.meter();
    Random random(
        hash_of(BootClock::now().time_since_epoch().count(), options_.run.part.number, ++sessions_));
    co_await worker.sleep_until(meter.schedule().start);
    terminal.defer_writes(takes_turns(options_.kind) ? options_.run.deferring : Deferral::no);
    terminal.begin(BootClock::now());
    try {
      for (int step = 1; terminal.last_end() < meter.schedule().end; ++step) {
        terminal.begin(terminal.last_end());
        Task<> request =
            takes_turns(options_.kind) ? hand_over(terminal, meter) : one_request(terminal, random);
        co_await request;
        // Answers from the process's cache never wait, and the loop still needs its turns.
        if (options_.kind == Micro::get && step % kLocalAnswersInATurn == 0) {
          co_await worker.sleep_until({});
          terminal.begin(BootClock::now());
        }
      }
    } catch (const WrongAnswer& error) {
      meter.report.fail(error.what());
      terminal.replace_session();
    }
  }

  // With one part, each counter's sums must have been consecutive, or an increment was lost or doubled.
  void check_counters(Report& report) const {
    for (int64_t patient = 1; patient <= options_.patients; ++patient) {
      const Tally& tally = tallies_[patient];
      const int64_t count = tally.count;
      if (tally.sum != count * counters_.at(patient) - count * (count - 1) / 2) {
        report.fail(fmt::format("the counter of patient {} skipped or repeated a number", patient));
      }
    }
  }

 private:
  struct Tally {
    std::atomic<int64_t> count;
    std::atomic<int64_t> sum;
  };

  Task<> one_request(Terminal& terminal, Random& random) {
    const Field field{patients_.draw(random), random.between(1, kOrders), random.between(1, kFields)};
    if (options_.kind == Micro::get) return get(terminal, field);
    if (options_.kind == Micro::writes) return each_write(terminal, random.between(1, INT32_MAX));
    const int64_t percent = random.between(1, 100);
    if (options_.kind == Micro::set || percent <= 15) return set(terminal, field, random.bits());
    if (percent <= 20) return increment(terminal, field.patient);
    return percent <= 45 ? next(terminal, field) : get(terminal, field);
  }

  Task<> get(Terminal& terminal, Field field) {
    const Result result = co_await terminal.get(field.key());
    if (!result.value || !values_.fits(field, *result.value)) wrong_answer("wrong value", field.key());
  }

  static Task<> next(Terminal& terminal, Field field) {
    const Result result = co_await terminal.next(field.key());
    ++field.field;
    if (result.key != (field.field > kFields ? Key() : field.key()))
      wrong_answer("order missed", field.key());
  }

  Task<> set(Terminal& terminal, Field field, uint64_t bits) {
    co_await terminal.set(field.key(), values_.make(field, bits));
  }

  Task<> increment(Terminal& terminal, int64_t patient) {
    const int64_t known = counters_.at(patient);
    const int64_t sum = number_in(co_await terminal.increment(counter_of(patient)));
    if (sum <= known) wrong_answer("an increment repeated a number", counter_of(patient));
    counters_.learn(patient, sum);
    ++tallies_[patient].count;
    tallies_[patient].sum += sum;
  }

  // Under a name that no other session uses.
  static Task<> each_write(Terminal& terminal, int64_t name) {
    const Key root = Key::of(kGlobal, "W", name);
    co_await terminal.lock(root);
    co_await terminal.set(root.child(1), "5");
    Atomic group;
    for (const int64_t child : {2, 3, 4}) group.updates.emplace_back(Set{root.child(child), "7"});
    co_await terminal.execute(std::move(group));
    const int64_t sum = number_in(co_await terminal.increment(root.child(4)));
    expect(sum == 8, "an increment missed a write", root);
    co_await terminal.kill(root);
    co_await terminal.unlock(root);
  }

  Task<> hand_over(Terminal& terminal, Meter& meter) {
    const Instant began = terminal.last_end();
    Task<> turn =
        options_.kind == Micro::add ? files_.add(terminal, 0, "record") : count_under_lock(terminal);
    co_await turn;
    co_await terminal.barrier();
    meter.action(Wait::hand_over, began, terminal.last_end());
    meter.count(Count::hand_overs, terminal.last_end());
  }

  Task<> count_under_lock(Terminal& terminal) {
    const Key hot = Key::of(kGlobal, 0);
    co_await terminal.lock(hot);
    expect(!hot_lock_held_.exchange(true), "two sessions hold one lock", hot);
    const int64_t count = number_in(co_await terminal.get(hot));
    const int64_t known = counters_.at(0);
    const bool sole_writer = options_.run.part.count == 1 && known > 0;
    expect(sole_writer ? count == known : count >= known, "stale read under a lock", hot);
    co_await terminal.set(hot, std::to_string(count + 1));
    counters_.learn(0, count + 1);
    hot_lock_held_ = false;
    co_await terminal.unlock(hot);
  }

  const MicroOptions& options_;
  Values values_;
  Zipf patients_;
  KnownValues counters_;  // By patient. The hot node's is 0.
  std::vector<Tally> tallies_;
  HeaderFiles files_{kGlobal, 1, false};
  std::atomic<int64_t> sessions_ = 0;
  std::atomic<bool> hot_lock_held_ = false;
};

}  // namespace

std::string_view name_of(Micro kind) {
  constexpr std::array<std::string_view, 6> kNames = {"mix", "get", "set", "lock", "add", "writes"};
  return kNames.at(static_cast<size_t>(kind));
}

void clear_micro(Target& target) { kill_globals(target, {Key::of(kGlobal)}); }

uint64_t load_micro(Target& target, const MicroOptions& options) {
  if (options.run.part.count == 1) clear_micro(target);
  if (takes_turns(options.kind) || options.kind == Micro::writes) return 0;
  const Values values(options.run.seed);
  return load_items(target, options.run, options.patients,
                    [&](int64_t patient, std::vector<Update>& updates) {
                      updates.emplace_back(Set{counter_of(patient), "1"});
                      for (int64_t slot = 0; slot < kOrders * kFields; ++slot) {
                        const Field field{patient, 1 + slot / kFields, 1 + slot % kFields};
                        updates.emplace_back(Set{field.key(), values.make(field, hash_of(patient, slot))});
                      }
                    });
}

Report run_micro(Target& target, const MicroOptions& options) {
  const RunOptions& run = options.run;
  Crew crew =
      make_crew(target, run, std::min<int64_t>(run.own_sessions() / kSessionsPerThread, kMostThreads));
  crew.open_sessions(run.own_sessions());
  TripProbe trips(run);
  const Schedule schedule = schedule_of(run);
  trips.start(schedule);
  MicroRun micro(options);
  crew.run([&](Worker& worker) -> Task<> {
    worker.meter().follow(schedule);
    for (Terminal& terminal : worker.terminals()) worker.spawn(micro.run(worker, terminal));
    co_return;
  });
  Report report = crew.report();
  trips.add_to(report);
  crew.close_sessions();
  if (run.part.count == 1) micro.check_counters(report);
  report.workload = name_of(options.kind);
  report.parts[run.part.number] = {};
  report.settings = {{"sessions", std::to_string(run.sessions)},
                     {"patients", std::to_string(options.patients)},
                     {"parts", std::to_string(run.part.count)}};
  if (takes_turns(options.kind) && run.deferring != Deferral::no) report.settings["deferred"] = "writes";
  return report;
}

}  // namespace larch::bench
