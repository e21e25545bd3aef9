// The functions that setup/call_out_table.h declares to GT.M. Each is first told how many arguments it got.
#include "gtm/library/package/call_outs.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <utility>

#include "gtm/gnp/protocol.h"
#include "gtm/library/engine/errors.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/guards/interrupts.h"
#include "gtm/library/guards/views.h"
#include "gtm/library/jobs/jobs.h"
#include "gtm/library/package/package.h"
#include "gtm/library/rewind/rewind.h"

namespace larch::gtm {
namespace {

// GT.M's gtm_string_t. It copies an output from wherever that points, as soon as the call returns.
struct Text {
  long size;
  const char* bytes;

  std::string_view view() const { return {bytes, static_cast<size_t>(size)}; }
  void point_to(std::string_view text) { *this = {std::ssize(text), text.empty() ? "" : text.data()}; }
};

Package* package = nullptr;
std::string* last_error = nullptr;
// Since the last call. It may have kept a step from being reached, and so must fail the group.
bool has_raised_error = false;
bool has_called_in_transaction = false;  // The present one, since the group began.
uintptr_t* return_address = nullptr;     // From the engine's code for the present call, to M's.

void expect_arguments(int given, int wanted) {
  if (given != wanted) throw Error(Status::invalid, fmt::format("this call takes {} arguments", wanted));
}

// Returns GT.M's status, for which it raises ZCSTATUSRET unless it is 0.
int call(int given, int wanted, const std::function<void()>& work) {
  // Nothing has hooked the engine, which would ignore a failure after DO.
  if (last_error == nullptr)
    give_up("F-SETUP", "Larch is not preloaded: set LD_PRELOAD as `larch gtm-env` does");
  const SignalsPostponed postponed;
  try {
    expect_arguments(given, wanted);
    work();
    return 0;
  } catch (const Error& error) {
    *last_error = gnp::error_text(Result::failure(error.status(), error.what()));
    if (!has_raising_event()) return 1;
    // The engine must first be done with the call, and raise nothing for it.
    *return_address = reinterpret_cast<uintptr_t>(serve_raising_event);
    return 0;
  }
}

// A step's failure is kept for the commit, so that no trap can let the group go on without it.
int step(int given, int wanted, const std::function<void(Atomic&)>& add) {
  return call(0, 0, [&] {
    package->add_step([&](Atomic& group) {
      expect_arguments(given, wanted);
      add(group);
    });
  });
}

Test test_named(std::string_view name) {
  if (name == "value") return Test::has_value;
  if (name == "novalue") return Test::no_value;
  if (name == "data") return Test::exists;
  if (name == "nodata") return Test::absent;
  throw Error(Status::invalid, "a test is value, novalue, data or nodata");
}

Instant deadline_after(std::string_view seconds) {
  constexpr double kLongest = 1e9;
  double parsed = 0;
  const auto [end, error] = std::from_chars(seconds.begin(), seconds.end(), parsed);
  if (seconds.empty()) return kNever;
  if (error != std::errc() || end != seconds.end() || !(parsed < kLongest))
    throw Error(Status::invalid, "a timeout is a number of seconds, or empty for none");
  return BootClock::now() + duration_of(std::max(parsed, 0.0));
}

// Empty unless the text begins with a global's name.
std::string_view global_named(std::string_view text) {
  constexpr size_t kLongest = 31;
  if (text.size() < 2 || text[0] != '^' ||
      (text[1] != '%' && std::isalpha(static_cast<uint8_t>(text[1])) == 0))
    return {};
  const auto* end =
      std::find_if(text.begin() + 2, text.end(), [](uint8_t c) { return std::isalnum(c) == 0; });
  return std::string_view(text.begin() + 1, end).substr(0, kLongest);
}

enum Argument : uint8_t { kResult = 1, kPackage, kFunction, kCount = 5, kFirst };

bool is_ours(Call& call) { return call.argument<Value*>(kPackage)->string() == "larch"; }

// M code goes on by a jump with 1 after each error, and after each interrupt.
void on_jump(const Interpreter& interpreter, Call& call) {
  const int code = interpreter.error_code();
  if (call.argument<int>(1) != 1 || code == kInterruptCode || code == kRepeatedInterruptCode) return;
  if (code == kTimeoutCode && timeout_resumes()) return;
  if (code == kRestartCode) package->on_transaction(/*is_restart=*/true);
  // A restart would add its steps twice.
  if (code != kRestartCode || has_called_in_transaction) has_raised_error = true;
}

// GT.M looks at the status only if something is to get the result, which is not so after DO.
void heed_status(Call& call) {
  static Value unused;
  if (is_ours(call) && call.argument<Value*>(kResult) == nullptr) call.argument<Value*>(kResult) = &unused;
}

// What only the engine can do for a call, before it leaves the engine.
void prepare_call(const Process& process, Call& call) {
  heed_status(call);
  if (!is_ours(call)) return;
  if (std::exchange(has_raised_error, false)) {
    const SignalsPostponed postponed;
    package->add_step([](Atomic&) {
      throw Error(Status::invalid, "an error or a restart came between the group's begin and its commit");
    });
  }
  return_address = &call.return_address;
  const std::string_view function = call.argument<Value*>(kFunction)->string();
  has_called_in_transaction =
      function != "begin" && (has_called_in_transaction || process.interpreter().transaction_level() > 0);
  const int references = function == "merge" ? 2 : function == "error" ? 0 : 1;
  std::array<bool, 2> is_elsewhere{};
  // The engine moves its strings about, so each name is looked up afresh.
  const auto name = [&](int index) { return global_named(call.argument<Value*>(kFirst + index)->string()); };
  for (int index = 0; index < std::min(references, call.argument<int>(kCount)); ++index) {
    is_elsewhere.at(index) =
        !name(index).empty() && !is_sent_to_library(process.interpreter(), process.settings(), name(index));
  }
  const SignalsPostponed postponed;
  std::vector<std::string> globals;
  for (int index = 0; index < references; ++index) {
    if (is_elsewhere.at(index)) globals.emplace_back(name(index));
  }
  package->set_elsewhere(std::move(globals));
}

}  // namespace

void enable_call_outs(Process& process) {
  process.interpreter().before(Operation::call_out, [&process](Call& call) { prepare_call(process, call); });
  process.engine().before(process.engine().long_jump(),
                          [&process](Call& call) { on_jump(process.interpreter(), call); });
  process.interpreter().before(Operation::begin_transaction, [&process](Call&) {
    if (process.interpreter().transaction_level() > 0) return;
    has_called_in_transaction = false;
    package->on_transaction(/*is_restart=*/false);
  });
  rewind::keep_values(has_raised_error);
  package = new Package(process);
  last_error = new std::string;
}

extern "C" {

int larch_m_begin(int /*count*/) {
  return call(0, 0, [] { package->begin(); });
}

int larch_m_equals(int count, const Text* node, const Text* value) {
  return step(count, 2, [&](Atomic& group) {
    group.conditions.push_back({package->node(node->view()), Test::equals, std::string(value->view())});
  });
}

int larch_m_has(int count, const Text* node, const Text* test) {
  return step(count, 2, [&](Atomic& group) {
    group.conditions.push_back({package->node(node->view()), test_named(test->view())});
  });
}

int larch_m_set(int count, const Text* node, const Text* value) {
  return step(count, 2, [&](Atomic& group) {
    group.updates.emplace_back(Set{package->node(node->view()), std::string(value->view())});
  });
}

int larch_m_increment(int count, const Text* node, const Text* by) {
  return step(count, 2, [&](Atomic& group) {
    group.updates.emplace_back(Increment{package->node(node->view()), std::string(by->view())});
  });
}

int larch_m_kill(int count, const Text* node) {
  return step(count, 1,
              [&](Atomic& group) { group.updates.emplace_back(Kill{package->node(node->view())}); });
}

int larch_m_zkill(int count, const Text* node) {
  return step(count, 1,
              [&](Atomic& group) { group.updates.emplace_back(Zkill{package->node(node->view())}); });
}

int larch_m_commit(int count, long* applied) {
  return call(count, 1, [&] { *applied = package->commit() ? 1 : 0; });
}

int larch_m_sum(int count, long position, Text* sum) {
  return call(count, 2, [&] { sum->point_to(package->sum(position)); });
}

int larch_m_merge(int count, const Text* destination, const Text* source) {
  return call(count, 2, [&] { package->merge(destination->view(), source->view()); });
}

int larch_m_share(int count, const Text* name, const Text* timeout, long* granted) {
  return call(count, 3,
              [&] { *granted = package->share(name->view(), deadline_after(timeout->view())) ? 1 : 0; });
}

int larch_m_unshare(int count, const Text* name) {
  return call(count, 1, [&] { package->unshare(name->view()); });
}

int larch_m_walk(int count, const Text* root, long* walk) {
  return call(count, 2, [&] { *walk = package->open_walk(root->view()); });
}

int larch_m_next(int count, long walk, Text* node, Text* value) {
  return call(count, 3, [&] {
    node->point_to({});
    value->point_to({});
    const Package::Found& found = package->next(walk);
    node->point_to(found.reference);
    value->point_to(found.value);
  });
}

int larch_m_close(int count, long walk) {
  return call(count, 1, [&] { package->close_walk(walk); });
}

long larch_m_pid(int count, long job) { return count == 1 ? process_id_of(job) : 0; }

int larch_m_error(int count, Text* text) {
  if (count == 1)
    text->point_to(last_error != nullptr ? std::string_view(*last_error) : "Larch is not preloaded");
  return 0;
}

}  // extern "C"

}  // namespace larch::gtm
