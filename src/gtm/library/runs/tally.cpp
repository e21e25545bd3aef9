#include "gtm/library/runs/tally.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <utility>

#include "tree/transaction/guesses.h"
#include "tree/zwr.h"

namespace larch::gtm {
namespace {

constexpr std::array kOutcomes{"applied", "refused", "uncuttable", "fell_back",
                               "failed",  "drilled", "late",       "stale"};
// An answer doesn't say whether the agent had to ask for it.
constexpr Duration kShortestTrip = 1ms;

int64_t microseconds(Duration time) {
  return std::chrono::duration_cast<std::chrono::microseconds>(time).count();
}

std::string name_of(const Read& read) {
  if (const auto* get = std::get_if<Get>(&read)) return "get" + format_reference(get->key);
  if (const auto* data = std::get_if<Data>(&read)) return "data" + format_reference(data->key);
  if (const auto* order = std::get_if<Order>(&read)) return "order" + format_reference(order->key);
  if (const auto* query = std::get_if<Query>(&read)) return "query" + format_reference(query->key);
  if (const auto* page = std::get_if<Page>(&read)) return "page" + format_reference(page->root);
  if (const auto* guess = std::get_if<Guess>(&read)) return name_of(question_of(*guess));
  return "";
}

}  // namespace

Tally::Wait::~Wait() {
  const Duration took = BootClock::now() - began_;
  tally_.waiting_ += took;
  ++(read_ != nullptr ? tally_.reads_ : tally_.trips_);
  if (read_ != nullptr && took >= kShortestTrip && !tally_.log_file_.empty())
    tally_.log(fmt::format("missed pid={} us={} name={}\n", ::getpid(), microseconds(took), name_of(*read_)));
}

Tally::Tally(Process& process) : process_(process) {
  if (const char* file = std::getenv("LARCH_RUN_LOG")) log_file_ = file;  // NOLINT(concurrency-mt-unsafe)
}

void Tally::begin_try() {
  began_ = BootClock::now();
  rewinding_ = waiting_ = {};
  trips_ = reads_ = 0;
  earlier_recalls_ = process_.in_recalls();
}

void Tally::on_rewound() { rewinding_ = BootClock::now() - began_ - waiting_; }

void Tally::end_try(Outcome outcome, std::string_view cause, const Key& culprit, size_t calls) {
  const char* const word = kOutcomes.at(static_cast<size_t>(outcome));
  process_.count({word, std::string(cause), culprit.empty() ? "" : std::string(culprit.name())});
  if (!log_file_.empty()) {
    log(
        fmt::format("{} pid={} cause={} calls={} asked={} trips={} us={} waiting_us={} "
                    "recalls_us={} rewinding_us={} name={}\n",
                    word, ::getpid(), cause, calls, reads_, trips_, microseconds(BootClock::now() - began_),
                    microseconds(waiting_), microseconds(process_.in_recalls() - earlier_recalls_),
                    microseconds(rewinding_), format_reference(culprit)));
  }
  begin_try();
}

void Tally::on_awaited_call(std::string_view cause) const {
  if (!log_file_.empty()) log(fmt::format("awaited pid={} cause={}\n", ::getpid(), cause));
}

void Tally::on_obstacle(std::string_view obstacle) {
  process_.count({"not_begun", std::string(obstacle)});
  if (std::exchange(obstacle_, obstacle) != obstacle && !log_file_.empty())
    log(fmt::format("not_begun pid={} as {}\n", ::getpid(), obstacle));
}

// No descriptor is kept, since the engine closes those that it doesn't know.
void Tally::log(const std::string& line) const {
  const int file = ::open(log_file_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (file < 0) return;
  [[maybe_unused]] const ssize_t written = ::write(file, line.data(), line.size());
  ::close(file);
}

}  // namespace larch::gtm
