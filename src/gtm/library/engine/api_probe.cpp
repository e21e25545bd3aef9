#include "gtm/library/engine/api_probe.h"

#include <execinfo.h>

#include <algorithm>
#include <ctime>
#include <stdexcept>

namespace larch::gtm {
namespace {

using Stack = std::vector<void*>;  // Return addresses, innermost first.

// The engine's frames at the first time that it reads the clock in that work, as a timed lock does.
Stack stack_at_clock(const Engine& engine, const std::function<void()>& work) {
  static Stack& stack = *new Stack;
  stack.clear();
  const auto next = engine.redirect(
      "clock_gettime", +[](clockid_t clock, timespec* time) noexcept {
        if (stack.empty()) {
          stack.resize(64);
          stack.resize(::backtrace(stack.data(), static_cast<int>(stack.size())));
        }
        return ::clock_gettime(clock, time);
      });
  work();
  engine.redirect("clock_gettime", next);
  const auto is_engines = [&](void* frame) { return engine.is_code(reinterpret_cast<uintptr_t>(frame)); };
  const auto first = std::ranges::find_if(stack, is_engines);
  return {first, std::find_if_not(first, stack.end(), is_engines)};
}

// Both functions pass their timeout to the same one.
void find_locks(const Engine& engine, Layout& layout) {
  struct Buffer {
    uint32_t room, size;
    const char* text;
  };
  const Buffer name{1, 1, "a"};
  constexpr uint64_t kNanoseconds = 1'000'000'000;
  const Stack adding = stack_at_clock(engine, [&] {
    engine.function<int(uint64_t, const Buffer*, int, void*)>("ydb_lock_incr_s")(kNanoseconds, &name, 0,
                                                                                 nullptr);
  });
  const Stack replacing = stack_at_clock(engine, [&] {
    engine.function<int(uint64_t, int, ...)>("ydb_lock_s")(kNanoseconds, 1, &name, 0, nullptr);
  });
  const auto inner =
      adding.size() < 2 ? replacing.end() : std::ranges::find(replacing, adding[adding.size() - 2]);
  if (replacing.end() - inner < 2) throw std::runtime_error("the C API locks in an unknown way");
  layout.api_lock_calls = {engine.function_starting_at(adding.back()), engine.function_starting_at(inner[1])};
}

int note_caller(void* caller) {
  *static_cast<void**>(caller) = __builtin_return_address(0);
  return 0;
}

}  // namespace

// An entry of the table only saves M's place, and calls the function that does the work.
std::vector<size_t> calls_behind(const Engine& engine, void* entry, std::optional<size_t> caller) {
  constexpr size_t kLongestEntry = 256;
  for (size_t end = 1 + sizeof(int32_t); end < kLongestEntry; ++end) {
    const std::optional<size_t> callee = engine.function_called_before(static_cast<char*>(entry) + end);
    std::vector<size_t> calls = callee ? engine.calls_of(*callee) : std::vector<size_t>();
    std::erase_if(calls, [&](size_t call) {
      return caller && engine.function_around(engine.function_at<void>(call)) != caller;
    });
    if (!calls.empty()) return calls;
  }
  throw std::runtime_error("the engine runs transactions in an unknown way");
}

void find_api_calls(const Engine& engine, const std::array<void*, 3>& transaction_entries, Layout& layout) {
  find_locks(engine, layout);
  void* caller = nullptr;
  engine.function<int(int (*)(void*), void**, char*, int, void*)>("ydb_tp_s")(note_caller, &caller, nullptr,
                                                                              0, nullptr);
  const size_t runner = engine.function_around(caller).value();
  layout.api_begin_calls = calls_behind(engine, transaction_entries[0], runner);
  layout.api_commit_calls = calls_behind(engine, transaction_entries[1], runner);
  layout.api_roll_back_calls = calls_behind(engine, transaction_entries[2], runner);
}

}  // namespace larch::gtm
