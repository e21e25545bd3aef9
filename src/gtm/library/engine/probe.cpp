// The call-outs of the program in setup/probe.cpp.
#include <execinfo.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <deque>
#include <functional>
#include <map>
#include <numeric>
#include <set>
#include <sstream>
#include <utility>

#include "base/file.h"
#include "gtm/library/engine/api_probe.h"
#include "gtm/library/engine/errors.h"
#include "gtm/library/engine/remote_probe.h"
#include "gtm/library/guards/api_errors.h"
#include "gtm/library/guards/interrupts.h"
#include "gtm/library/locks/lock_commands.h"

namespace larch::gtm {
namespace {

using Offsets = std::vector<size_t>;

struct Probe {
  Probe() {
    std::iota(level.begin(), level.end(), 0);
    event = timeout = local_names = level;
    for (size_t offset = 0; offset + sizeof(void*) <= variables.size(); offset += sizeof(void*))
      local_locks.push_back(offset);
    frame = used_files = error_frame = local_locks;
    for (size_t offset = 0; offset + sizeof(uint32_t) <= variables.size(); offset += sizeof(uint32_t))
      tries.push_back(offset);
    restart_count = error_code = merge_operands = tries;
    const std::string process = std::to_string(::getpid());
    for (size_t offset = 0; offset + sizeof(Value) <= variables.size(); offset += alignof(Value)) {
      const Value& value = value_at(offset);
      const auto* text = reinterpret_cast<const uint8_t*>(value.text);
      const bool inside = text >= variables.data() && text < &variables.back() - process.size();
      if (inside && std::string_view(value.text, value.size) == process) job.push_back(offset);
    }
  }

  Value& value_at(size_t offset) const { return *reinterpret_cast<Value*>(&variables[offset]); }
  uintptr_t& word_at(size_t offset) const { return *reinterpret_cast<uintptr_t*>(&variables[offset]); }
  void keep_equal(Offsets& candidates, long value) const {
    std::erase_if(candidates, [&](size_t offset) { return variables[offset] != value; });
  }
  void keep_count(Offsets& candidates, long count) const {
    std::erase_if(candidates,
                  [&](size_t at) { return *reinterpret_cast<uint32_t*>(&variables[at]) != count; });
  }
  void keep_set(Offsets& candidates, bool is_set) const {
    std::erase_if(candidates, [&](size_t at) { return (word_at(at) != 0) != is_set; });
  }

  Engine engine;
  RemoteProbe remote{engine};
  std::span<uint8_t> variables = engine.variables();
  Offsets level = Offsets(variables.size());
  Offsets timeout;
  Offsets event;
  Offsets local_names;
  Offsets local_locks;
  Offsets frame;
  Offsets job;
  Offsets restart_count;
  Offsets tries;
  Offsets used_files;
  std::optional<std::vector<std::pair<size_t, size_t>>>
      file_changes;                                               // Each list, with a place in its records.
  std::optional<std::vector<std::pair<size_t, size_t>>> symbols;  // As in Layout, with the table's place.
  Offsets merge_operands;
  std::optional<int> next_merge;      // What those are about to be.
  std::optional<size_t> next_splice;  // The argument that is about to be its last position.
  std::map<size_t, uintptr_t> table;  // As it was.
  Offsets error_frame;
  Offsets error_code;
  const uintptr_t* timers_name = nullptr;  // In the record that the engine will use for its next timer.
  std::set<size_t> lock_timer;
  Layout found;  // What needs no narrowing down.
  std::array<void*, 3> transaction_entries{};
  size_t zshow = 0;
  bool is_watching_table = false;
  std::deque<std::string> next;  // The operations that are about to run.
  std::optional<size_t> field;   // Of kPeekedFields, the one that is about to be read.
  bool awaits_restart = false;
  std::vector<std::vector<void*>> restarts;  // The stack of each, innermost first.
};

void take(const std::function<void(Probe&)>& step) noexcept try {
  static Probe& probe = *new Probe;  // The engine says goodbye to its server as it exits.
  step(probe);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  ::_exit(EXIT_FAILURE);
}

// The longest run of variables that point to the engine's code.
Offsets find_table(const Probe& probe) {
  Offsets longest;
  Offsets run;
  for (size_t at = 0; at + sizeof(void*) <= probe.variables.size(); at += sizeof(void*)) {
    if (probe.engine.is_code(probe.word_at(at)) && !probe.engine.is_sealed(&probe.variables[at])) {
      run.push_back(at);
    } else {
      if (run.size() > longest.size()) longest = run;
      run.clear();
    }
  }
  return longest;
}

// UTF-8 mode has entries of its own, which in this one lead to the same code.
void watch_for_splice(Probe& probe, size_t entry, Call& call) {
  constexpr int kLastPosition = 777;
  if (!probe.next_splice || call.argument<int>(*probe.next_splice) != kLastPosition) return;
  Offsets& known =
      *std::exchange(probe.next_splice, {}) == 3 ? probe.found.splices_of_five : probe.found.splices_of_six;
  for (const auto& [other, code] : probe.table) {
    if (code == probe.table.at(entry) && std::ranges::count(known, other) == 0) known.push_back(other);
  }
}

void on_operation(Probe& probe, size_t entry, Call& call) {
  watch_for_splice(probe, entry, call);
  if (probe.next_merge && entry == probe.found.operations[static_cast<size_t>(Operation::merge)])
    probe.keep_count(probe.merge_operands, *std::exchange(probe.next_merge, {}));
  if (probe.field && entry == probe.found.operations[static_cast<size_t>(Operation::peek)])
    probe.found.peeked_ends.at(*probe.field) = call.argument<unsigned>(1) + call.argument<unsigned>(2);
  if (probe.next.empty()) return;
  std::erase_if(probe.frame, [&](size_t at) { return probe.word_at(at) != call.frame; });
  std::string name = std::move(probe.next.front());
  probe.next.pop_front();
  if (name == "!encode" || name == "!decode")
    probe.found.coding.at(name == "!encode" ? 0 : 1) = probe.engine.function_starting_at(call.target);
  const std::array kEnds{"!begin_transaction", "!commit", "!roll_back"};
  if (const auto* end = std::ranges::find(kEnds, name); end != kEnds.end())
    probe.transaction_entries.at(end - kEnds.begin()) = call.target;
  if (name == "!zshow") probe.zshow = probe.engine.function_starting_at(call.target);
  if (name.starts_with('!')) {
    name.erase(0, 1);
    call.skip();
  }
  const std::map<std::string, int Layout::*> specials{{"horolog", &Layout::horolog_special},
                                                      {"max_time", &Layout::max_time_special},
                                                      {"in_interrupt", &Layout::in_interrupt_special},
                                                      {"ecode", &Layout::ecode_special},
                                                      {"device", &Layout::device_special},
                                                      {"directory", &Layout::directory_special}};
  if (specials.contains(name)) probe.found.*specials.at(name) = call.argument<int>(0);
  if (name == "-" || specials.contains(name)) return;
  if (name == "add_lock") probe.found.no_timeout = call.argument<Value*>(0)->high_digits();
  if (name == "set_special") probe.found.timeout_special = call.argument<int>(0);
  if (name == "get_special") probe.found.level_special = call.argument<int>(0);
  auto& entries = probe.found.operations;
  size_t& known = entries.at(std::ranges::find(kOperationNames, name) - kOperationNames.begin());
  if (known == 0 ? std::ranges::count(entries, entry) != 0 : known != entry)
    throw std::runtime_error("the operations of M code are not as expected, at " + name);
  known = entry;
}

// A compiler may have made several copies of a recursive one. They all serve events, and call each other.
void add_copies(const Engine& engine, Layout& layout) {
  const auto callers_of = [&](size_t function) {
    std::set<size_t> callers;
    for (const size_t call : engine.calls_of(function)) {
      if (const auto caller = engine.function_around(engine.function_at<void>(call))) callers.insert(*caller);
    }
    return callers;
  };
  std::map<size_t, std::set<size_t>> serving;  // And the callers of each.
  for (const size_t function : callers_of(layout.serve_event)) serving[function] = callers_of(function);
  std::vector<size_t>& found = layout.restarting;
  for (size_t next = 0; next < found.size(); ++next) {
    const size_t known = found[next];
    for (const auto& [function, callers] : serving) {
      const bool is_linked = callers.contains(known) || serving.at(known).contains(function);
      if (is_linked && std::ranges::count(found, function) == 0) found.push_back(function);
    }
  }
}

// Each restart called one function that serves events, and the frames that they share lie within that call.
void find_restarting(Probe& probe) {
  constexpr size_t kRestartedCommands = 3;
  const auto& stacks = probe.restarts;
  if (stacks.size() != kRestartedCommands) throw std::runtime_error("a command was not restarted");
  const auto is_shared = [&](void* frame) {
    return std::ranges::all_of(stacks,
                               [&](const auto& stack) { return std::ranges::count(stack, frame) != 0; });
  };
  std::ranges::transform(stacks, std::back_inserter(probe.found.restarting),
                         [&](const std::vector<void*>& stack) {
                           const auto caller = std::find_if(stack.rbegin(), stack.rend(), is_shared).base();
                           void* const place = stack.at(caller - stack.begin());
                           probe.found.serve_event = probe.engine.function_called_before(place).value();
                           return probe.engine.function_around(place).value();
                         });
  add_copies(probe.engine, probe.found);
}

// As Interpreter::has_changed_file, for what may be no list at all.
std::optional<bool> is_set_in_list(uintptr_t record, size_t place) {
  static const int memory = ::open("/proc/self/mem", O_RDONLY | O_CLOEXEC);
  const auto read = [](uintptr_t address, auto& word) {
    return ::pread(memory, &word, sizeof word, static_cast<off_t>(address)) == sizeof word;
  };
  bool is_set = false;
  for (int files = 0; files < 2; ++files) {
    uint32_t word = 0;
    if (!read(record + place, word) || !read(record, record)) return std::nullopt;
    is_set |= word != 0;
  }
  return record == 0 ? std::optional(is_set) : std::nullopt;
}

Layout layout_of(const Probe& probe) {
  Layout layout = probe.found;
  layout.build = probe.engine.build();
  layout.transaction_level = only(probe.level, "$TLEVEL");
  layout.out_of_time = only(probe.timeout, "the end of a timeout");
  layout.event = only(probe.event, "an interrupt");
  if (layout.zshow_writer == 0) throw std::runtime_error("ZSHOW writes in an unknown way");
  layout.job = only(probe.job, "$JOB");
  if (!probe.engine.is_yottadb())
    layout.lock_timer = only({probe.lock_timer.begin(), probe.lock_timer.end()}, "the name of a timer");
  layout.local_names = only(probe.local_names, "the count of a LOCK's names");
  layout.local_locks = only(probe.local_locks, "the list of locks");
  layout.frame = only(probe.frame, "the present frame");
  layout.restarts = only(probe.restart_count, "$TRESTART");
  layout.tries = only(probe.tries, "the count of tries");
  // It keeps a transaction's files in several lists, any of which will do.
  if (probe.used_files.empty()) throw std::runtime_error("no place holds a transaction's files");
  layout.used_files = probe.used_files.front();
  if (probe.file_changes && !probe.file_changes->empty())
    std::tie(layout.used_files, layout.file_changes) = probe.file_changes->front();
  if (probe.merge_operands.size() == 1) layout.merge_operands = probe.merge_operands.front();
  if (probe.error_frame.empty()) throw std::runtime_error("no place holds the frame of an error");
  layout.error_frame = probe.error_frame.front();
  if (!probe.engine.is_yottadb()) layout.error_code = only(probe.error_code, "an error's code");
  if (probe.symbols && !probe.symbols->empty())
    std::tie(layout.symbols, layout.symbol_table) = probe.symbols->front();
  layout.commit_calls = calls_behind(probe.engine, probe.transaction_entries[1]);
  layout.roll_back_calls = calls_behind(probe.engine, probe.transaction_entries[2]);
  probe.remote.describe(layout);
  return layout;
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
    if (!probe.event.empty()) probe.found.job_interrupt = probe.variables[probe.event.front()];
  });
}

// A timer's data follows its name in one record, which is the first to be used again once it has rung.
extern "C" void larch_probe_timer(int /*count*/) {
  take([](Probe& probe) {
    if (probe.engine.is_yottadb()) return;  // Its LOCK reads the clock.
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
    if (probe.engine.is_yottadb()) return;
    const std::optional<size_t> name = probe.engine.timer_named(*probe.timers_name);
    if (!name) throw std::runtime_error("the timer of LOCK has no fixed name");
    probe.lock_timer.insert(*name);
  });
}

extern "C" void larch_probe_job(int /*count*/, long number) {
  take([&](Probe& probe) { probe.value_at(only(probe.job, "$JOB")).overwrite(std::to_string(number)); });
}

extern "C" void larch_probe_await(int /*count*/) {
  take([](Probe& probe) {
    const volatile uint8_t& event = probe.variables[only(probe.event, "an interrupt")];
    while (event == 0) ::usleep(1000);
    probe.found.timer_event = event;
  });
}

extern "C" void larch_probe_names(int /*count*/, long names) {
  take([&](Probe& probe) { probe.keep_equal(probe.local_names, names); });
}

extern "C" void larch_probe_held(int /*count*/, long any) {
  take([&](Probe& probe) { probe.keep_set(probe.local_locks, any != 0); });
}

extern "C" void larch_probe_restarted(int /*count*/, long restarts) {
  take([&](Probe& probe) {
    probe.keep_count(probe.restart_count, restarts);
    probe.keep_count(probe.tries, std::min(restarts, 3L));
  });
}

extern "C" void larch_probe_used(int /*count*/, long any) {
  take([&](Probe& probe) { probe.keep_set(probe.used_files, any != 0); });
}

extern "C" void larch_probe_changed(int /*count*/, long any) {
  take([&](Probe& probe) {
    constexpr size_t kSearchedBytes = 128;
    if (!probe.file_changes) {
      probe.file_changes.emplace();
      for (size_t place = sizeof(void*); place < kSearchedBytes; place += sizeof(uint32_t)) {
        for (const size_t list : probe.used_files) probe.file_changes->emplace_back(list, place);
      }
    }
    std::erase_if(*probe.file_changes, [&](const auto& each) {
      return is_set_in_list(probe.word_at(each.first), each.second) != (any != 0);
    });
  });
}

// The trap's own frame lies just below that of the error.
extern "C" void larch_probe_trapped(int /*count*/, long is_in_trap) {
  take([&](Probe& probe) {
    constexpr uintptr_t kLargestFrame = 4096;
    if (is_in_trap == 0) return probe.keep_set(probe.error_frame, false);
    constexpr int kDivisionByZero = 150'373'210;
    probe.keep_count(probe.error_code, kDivisionByZero);
    const uintptr_t frame = probe.word_at(only(probe.frame, "the present frame"));
    std::erase_if(probe.error_frame, [&](size_t at) { return probe.word_at(at) - frame > kLargestFrame; });
  });
}

extern "C" void larch_probe_ordered(int /*count*/, long from, long found) {
  take([&](Probe& probe) { probe.remote.after_order(Key::of("A", from).bytes, Key::of("A", found).bytes); });
}

extern "C" void larch_probe_symbol(int /*count*/, long number) {
  take([&](Probe& probe) {
    constexpr size_t kSearchedBytes = 64;
    if (!probe.symbols) {
      probe.symbols.emplace();
      for (size_t at = 0; at + sizeof(void*) <= probe.variables.size(); at += sizeof(void*)) {
        for (size_t place = 0; place < kSearchedBytes && probe.word_at(at) != 0; place += sizeof(void*))
          probe.symbols->emplace_back(at, place);
      }
    }
    std::erase_if(*probe.symbols, [&](const auto& each) {
      return !is_table_with(probe.word_at(each.first) + each.second, "probed", static_cast<int>(number));
    });
  });
}

extern "C" void larch_probe_region(int /*count*/, const char* name) {
  take([&](Probe& probe) { probe.remote.after_reference(name); });
}

// The engine serves an interrupt by raising an error, which ends in a long jump.
extern "C" void larch_probe_restart(int /*count*/) {
  take([](Probe& probe) {
    if (probe.restarts.empty()) {
      static void (*const jump)(void*, int) = probe.engine.redirect(
          probe.engine.long_jump(), +[](void* place, int value) {
            take([](Probe& jumping) {
              if (!std::exchange(jumping.awaits_restart, false)) return;
              jumping.keep_count(jumping.error_code, kInterruptCode);
              std::vector<void*>& stack = jumping.restarts.emplace_back(64);
              stack.resize(::backtrace(stack.data(), static_cast<int>(stack.size())));
            });
            jump(place, value);
          });
    }
    probe.awaits_restart = true;
    (void)std::raise(SIGUSR1);
  });
}

extern "C" void larch_probe_next(int /*count*/, const char* names) {
  take([&](Probe& probe) {
    if (!probe.next.empty())
      throw std::runtime_error(fmt::format("M code has fewer operations than expected, before {:?}", names));
    std::istringstream words(names);
    for (std::string name; words >> name;) probe.next.push_back(name);
    if (std::exchange(probe.is_watching_table, true)) return;
    for (const size_t entry : find_table(probe)) {
      probe.table[entry] = probe.word_at(entry);
      auto& code = reinterpret_cast<void*&>(probe.word_at(entry));
      code =
          detour(code, [entry](Call& call) { take([&](Probe& same) { on_operation(same, entry, call); }); });
    }
  });
}

extern "C" void larch_probe_merge(int /*count*/, long is_from_global) {
  take([&](Probe& probe) {
    probe.next_merge = is_from_global != 0 ? kVariableFromGlobal : kVariableFromVariable;
  });
}

extern "C" void larch_probe_splice(int /*count*/, long argument) {
  take([&](Probe& probe) { probe.next_splice = argument; });
}

extern "C" void larch_probe_counters(int /*count*/, const char* zeros) {
  take([&](Probe& probe) { probe.found.zero_counters = zeros; });
}

// ZSHOW ends its last line by giving its writer its output and no text. The output is on the stack, and
// starts with 1 for a device. With nothing shown, the next word that is 1 is the order to end the line.
extern "C" void larch_probe_show(int /*count*/) {
  take([](Probe& probe) {
    for (const auto& [function, calls] : probe.engine.calls_in(probe.zshow)) {
      probe.engine.before_calls(calls, [&found = probe.found, function = function](Call& call) {
        constexpr uintptr_t kLargestFrame = 1 << 20;
        constexpr size_t kWords = 16;
        if (call.registers[0] - reinterpret_cast<uintptr_t>(&call) > kLargestFrame || call.registers[1] != 0)
          return;
        const int32_t* words = call.argument<int32_t*>(0);
        const int32_t* order = std::find(words + 1, words + kWords, 1);
        if (words[0] != 1 || order == words + kWords) return;
        found.zshow_writer = function;
        found.zshow_line_end = order - words;
      });
    }
  });
}

// Gives the name of the nth, or none.
extern "C" void larch_probe_field(int /*count*/, long index, char* name) {
  take([&](Probe& probe) {
    probe.field = index < std::ssize(kPeekedFields) ? std::optional<size_t>(index) : std::nullopt;
    *std::ranges::copy(probe.field ? kPeekedFields.at(index).name : "", name).out = 0;
  });
}

// Whether this M has ZYENCODE and ZYDECODE.
extern "C" long larch_probe_codes(int /*count*/) {
  bool found = false;
  take([&](Probe& probe) { found = probe.engine.exports("ydb_encode_s"); });
  return found ? 1 : 0;
}

// Each function of YottaDB's C API sets a place to jump back to. The word before that names its handler.
extern "C" void larch_probe_api(int /*count*/) {
  take([](Probe& probe) {
    if (!probe.engine.is_yottadb()) return;
    static void* handler = nullptr;
    probe.engine.before("_setjmp", [](Call& call) { handler = call.argument<void**>(0)[-1]; });
    std::array<uint64_t, 2> name{};  // An empty buffer, which is an error.
    const auto data = probe.engine.function<int(void*, int, void*, void*)>("ydb_data_s");
    const int status = data(name.data(), 0, nullptr, nullptr);
    // The engine unloads this library before it last calls that.
    probe.engine.redirect("_setjmp", &::_setjmp);
    if (status >= 0 || !probe.engine.is_code(reinterpret_cast<uintptr_t>(handler)))
      throw std::runtime_error("the C API handles errors in an unknown way");
    probe.found.api_handler = probe.engine.function_starting_at(handler);
    Offsets codes;
    for (size_t at = 0; at + sizeof(int) <= probe.variables.size(); at += sizeof(int)) {
      if (*reinterpret_cast<int*>(&probe.variables[at]) == -status) codes.push_back(at);
    }
    probe.found.error_code = only(codes, "an error's code");
    find_api_calls(probe.engine, probe.transaction_entries, probe.found);
  });
}

// From here on, the program tries out what was found.
extern "C" void larch_probe_guard(int /*count*/) {
  take([](Probe& probe) {
    find_restarting(probe);
    probe.found = layout_of(probe);
    const Interpreter& interpreter = *new Interpreter(probe.found);
    guard_api_errors(interpreter);
    guard_interrupts(interpreter);
    guard_lock_commands(interpreter);
    probe.remote.take_over(interpreter);
  });
}

extern "C" void larch_probe_report(int /*count*/, const char* file) {
  take([&](Probe& probe) { replace_file(file, probe.found.text()); });
}

}  // namespace larch::gtm
