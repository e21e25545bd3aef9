#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/log.h"
#include "sim/run.h"

namespace larch::sim {
namespace {

struct Arguments {
  uint64_t first = 1;
  uint64_t seeds = 1;
  unsigned jobs = std::thread::hardware_concurrency();
  uint64_t max_failures = 10;
  bool trace = false;
  bool tallies = false;
};

struct Totals {
  std::mutex mutex;
  uint64_t runs = 0;
  std::atomic<uint64_t> failures = 0;
  uint64_t fingerprint = 0;
  Time length{};
  Tallies tallies;
};

// Prepared beforehand, because a signal handler can't format.
thread_local std::array<char, 64> last_words;

void say_last_words(int signal) {
  const std::string_view words = last_words.data();
  std::ignore = write(STDOUT_FILENO, words.data(), words.size());
  std::ignore = std::signal(signal, SIG_DFL);
  std::ignore = std::raise(signal);
}

void run_one(uint64_t seed, bool trace, Totals& totals) {
  *fmt::format_to(last_words.data(), "seed {} FAILED: it crashed\n", seed) = '\0';
  const Verdict verdict = run_seed(seed, trace);
  const std::lock_guard lock(totals.mutex);
  ++totals.runs;
  totals.fingerprint += verdict.fingerprint;
  totals.length += verdict.length;
  for (const auto& [what, count] : verdict.tallies) totals.tallies[what] += count;
  if (verdict.failure.empty()) return;
  ++totals.failures;
  fmt::print("seed {} FAILED at {}\n", seed, verdict.failure);
  std::ignore = std::fflush(stdout);
}

int run_all(const Arguments& arguments) {
  log::set_level(arguments.trace ? log::Level::debug : log::Level::error);
  std::ignore = std::signal(SIGABRT, say_last_words);
  std::ignore = std::signal(SIGSEGV, say_last_words);

  Totals totals;
  std::atomic<uint64_t> taken = 0;
  const auto work = [&] {
    for (uint64_t i = taken++; i < arguments.seeds && totals.failures < arguments.max_failures; i = taken++) {
      run_one(arguments.first + i, arguments.trace, totals);
    }
  };
  std::vector<std::thread> workers;
  while (workers.size() < arguments.jobs) workers.emplace_back(work);
  for (std::thread& worker : workers) worker.join();

  if (arguments.tallies) {
    for (const auto& [what, count] : totals.tallies) fmt::print("{:>12} {}\n", count, what);
  }
  fmt::print("{} seeds, {} failed, {} simulated seconds, fingerprint {:016x}\n", totals.runs,
             totals.failures.load(), totals.length / 1s, totals.fingerprint);
  return totals.failures == 0 ? 0 : 1;
}

}  // namespace
}  // namespace larch::sim

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): the handler then names the seed.
  larch::sim::Arguments arguments;
  CLI::App app("Runs Larch's servers, agents and clients under simulated faults, one run for each seed.");
  app.add_option("--seed", arguments.first, "The first seed")->capture_default_str();
  app.add_option("--seeds", arguments.seeds, "How many seeds")->capture_default_str();
  app.add_option("--jobs", arguments.jobs, "How many threads")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", arguments.max_failures, "Stop after this many")->capture_default_str();
  app.add_flag("--trace", arguments.trace, "Print every message and fault to standard error");
  app.add_flag("--tallies", arguments.tallies, "Print how often each fault and rare path occurred");
  CLI11_PARSE(app, argc, argv);
  return larch::sim::run_all(arguments);
}
