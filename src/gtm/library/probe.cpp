// The call-outs of the program in setup/probe.cpp.
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <functional>
#include <numeric>
#include <set>

#include "base/file.h"
#include "gtm/library/engine.h"
#include "gtm/setup/settings.h"

namespace larch::gtm {
namespace {

using Offsets = std::vector<size_t>;

struct Probe {
  Probe() {
    std::iota(level.begin(), level.end(), 0);
    event = timeout = level;
    const std::string process = std::to_string(::getpid());
    for (size_t offset = 0; offset + sizeof(Value) <= variables.size(); offset += alignof(Value)) {
      const Value& value = value_at(offset);
      const auto* text = reinterpret_cast<const uint8_t*>(value.text);
      const bool inside = text >= variables.data() && text < &variables.back() - process.size();
      if (inside && std::string_view(value.text, value.size) == process) job.push_back(offset);
    }
  }

  Value& value_at(size_t offset) const { return *reinterpret_cast<Value*>(&variables[offset]); }
  void keep_equal(Offsets& candidates, long value) const {
    std::erase_if(candidates, [&](size_t offset) { return variables[offset] != value; });
  }

  Engine engine;
  std::span<uint8_t> variables = engine.variables();
  Offsets level = Offsets(variables.size());
  Offsets timeout;
  Offsets event;
  uint8_t job_interrupt = 0;
  Offsets job;
  const uintptr_t* timers_name = nullptr;  // In the record that the engine will use for its next timer.
  std::set<size_t> lock_timer;
};

size_t only(const Offsets& candidates, std::string_view what) {
  if (candidates.size() == 1) return candidates.front();
  throw std::runtime_error(fmt::format("{} places may hold {}", candidates.size(), what));
}

void take(const std::function<void(Probe&)>& step) noexcept try {
  static Probe probe;
  step(probe);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  ::_exit(EXIT_FAILURE);
}

}  // namespace

extern "C" void larch_probe_level(int /*count*/, long level) {
  take([&](Probe& probe) {
    probe.keep_equal(probe.level, level);
    probe.keep_equal(probe.event, 0);
  });
}

extern "C" void larch_probe_timeout(int /*count*/, long passed) {
  take([&](Probe& probe) { probe.keep_equal(probe.timeout, passed); });
}

// Flags are set too, but an event has a small number above 1.
extern "C" void larch_probe_interrupt(int /*count*/) {
  take([](Probe& probe) {
    (void)std::raise(SIGUSR1);
    std::erase_if(probe.event,
                  [&](size_t at) { return probe.variables[at] < 2 || probe.variables[at] > 15; });
    if (!probe.event.empty()) probe.job_interrupt = probe.variables[probe.event.front()];
  });
}

// A timer's data follows its name in one record, which is the first to be used again once it has rung.
extern "C" void larch_probe_timer(int /*count*/) {
  take([](Probe& probe) {
    constexpr uintptr_t kName = 0x4c41'5243'5449'4d45;
    constexpr int kWordsToSearch = 4;
    static std::atomic<const uintptr_t*> data;
    data = nullptr;
    using Handler = void(uintptr_t, int, const uintptr_t*);
    Handler* const on_ring = [](uintptr_t /*name*/, int /*size*/, const uintptr_t* held) { data = held; };
    probe.engine.function<void(uintptr_t, int, Handler*, int, const void*)>("gtm_start_timer")(
        kName, 1, on_ring, 0, nullptr);
    while (data == nullptr) ::usleep(1000);
    probe.timers_name = std::find(data - kWordsToSearch, data.load(), kName);
  });
}

extern "C" void larch_probe_locked(int /*count*/) {
  take([](Probe& probe) {
    const std::optional<size_t> name = probe.engine.timer_named(*probe.timers_name);
    if (!name) throw std::runtime_error("the timer of LOCK has no fixed name");
    probe.lock_timer.insert(*name);
  });
}

extern "C" void larch_probe_job(int /*count*/, long number) {
  take([&](Probe& probe) { probe.value_at(only(probe.job, "$JOB")).overwrite(std::to_string(number)); });
}

extern "C" void larch_probe_report(int /*count*/, const char* file) {
  take([&](Probe& probe) {
    const Layout layout{
        .build = probe.engine.build(),
        .transaction_level = only(probe.level, "$TLEVEL"),
        .out_of_time = only(probe.timeout, "the end of a timeout"),
        .event = only(probe.event, "an interrupt"),
        .job_interrupt = probe.job_interrupt,
        .job = only(probe.job, "$JOB"),
        .lock_timer = only({probe.lock_timer.begin(), probe.lock_timer.end()}, "the name of a timer")};
    replace_file(file, layout.text());
  });
}

}  // namespace larch::gtm
