// phantom_visits charts|increments SOCKET SHELVES SECONDS: many sessions visit charts at random, each one
// after another. It checks what they get, and prints the count of visits.

#include <future>
#include <iostream>

#include "base/random.h"
#include "bench/clinic/clinic_data.h"
#include "client/client.h"

namespace larch::phantoms {
namespace {

constexpr size_t kSessions = 64;

// As a program does: one node, and then all the rest.
void read_chart(Session& session, const bench::ClinicData& data, int64_t patient) {
  int64_t nodes = 0;
  if (session.get(data.identity_key(patient)) != data.identity(patient))
    throw std::runtime_error("a wrong value");
  for ([[maybe_unused]] const auto& node : session.walk({.root = data.chart(patient)})) ++nodes;
  if (nodes <= data.loaded_entries(patient) * bench::kEntryFields)
    throw std::runtime_error("a chart lacks nodes");
}

void increment(Session& session, const bench::ClinicData& data, int64_t patient) {
  if (session.increment(data.doses(patient)) == "1") throw std::runtime_error("a counter was lost");
}

uint64_t visit(std::span<char*> words) {
  const auto act = std::string_view(words[1]) == "charts" ? read_chart : increment;
  const bench::ClinicData data(1, std::stoll(words[3]) * bench::kChartsOnShelf, {.shelved = true});
  const Instant end = BootClock::now() + duration_of(std::stod(words[4]));
  std::array<std::future<uint64_t>, kSessions> sessions;
  for (auto& visits : sessions) {
    visits = std::async(std::launch::async, [&] {
      Session session = Client({.agents = {words[2]}}).open({});
      uint64_t made = 0;
      for (bench::Random random(random_number()); made == 0 || BootClock::now() < end; ++made)
        act(session, data, random.between(1, data.patients()));
      return made;
    });
  }
  uint64_t all = 0;
  for (auto& visits : sessions) all += visits.get();
  return all;
}

}  // namespace
}  // namespace larch::phantoms

int main(int count, char** words) try {
  if (count != 5) throw std::runtime_error("usage: phantom_visits charts|increments SOCKET SHELVES SECONDS");
  std::cout << larch::phantoms::visit({words, words + count}) << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
