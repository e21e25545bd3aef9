#include "gtm/library/insight/insight.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/check.h"
#include "gtm/library/engine/local_variable.h"
#include "gtm/library/engine/signals.h"

namespace larch::gtm::insight {
namespace {

// None of this is rewound. A user waits through the lost tries too, and the label is read anew in each.
Process* watched = nullptr;
Runs* runs = nullptr;
LocalVariable* label = nullptr;
std::string& told = *new std::string;  // The label that the session has.
Instant input_at = kNever;
bool has_used_cluster = false;  // Since then. Most keys that a user presses are only echoed.

// A run is one request, so it must end before the label changes. It may be lost there, and the variable with
// it.
void follow_label(bool in_reference) {
  if (label == nullptr || watched->is_forked()) return;
  if (!label->has_changed(watched->interpreter().symbols(), /*looks_again=*/!in_reference)) return;
  if (runs->is_open()) {
    label->go_back_to(told);
    in_reference ? runs->cut("label") : rewind::output_barrier("label");
    LARCH_CHECK(!runs->is_open());
    return follow_label(in_reference);
  }
  told = label->text();
  watched->unsettled_session().set_label(told.substr(0, wire::kMaxLabelBytes));
}

void end_answer() {
  const Instant began = std::exchange(input_at, kNever);
  if (!has_used_cluster || watched->is_forked()) return;
  has_used_cluster = false;
  follow_label(/*in_reference=*/false);
  if (began != kNever && watched->has_lasting_session())
    watched->unsettled_session().count_answer(BootClock::now() - began);
}

// No user waits on a line of a file.
bool reads_file() {
  static std::string& last_device = *new std::string;
  static bool is_file = false;
  const Interpreter& interpreter = watched->interpreter();
  Value device{};
  interpreter.original<void(int, Value*)>(Operation::get_special)(interpreter.layout().device_special,
                                                                  &device);
  if (const std::string_view name(device.text, device.size); name != last_device) {
    last_device = name;
    struct stat status {};
    const int outcome = name == "0" ? ::fstat(STDIN_FILENO, &status) : ::stat(last_device.c_str(), &status);
    is_file = outcome == 0 && S_ISREG(status.st_mode);
  }
  return is_file;
}

// Returns whether it may bring an input.
bool before_read() {
  const SignalsPostponed postponed;
  if (reads_file()) return false;
  end_answer();
  return true;
}

template <Operation kOperation>
void time_reads(const Interpreter& interpreter) {
  static int (*const next)(void*, void*, void*) = interpreter.replace(
      kOperation, +[](void* first, void* second, void* third) {
        const auto& timeout = *static_cast<Value*>(kOperation == Operation::read_length ? third : second);
        const bool is_timed = timeout.thousandths() != watched->interpreter().layout().no_timeout;
        const bool is_input = before_read();
        const int has_come = next(first, second, third);
        if (is_input && (has_come != 0 || !is_timed)) input_at = BootClock::now();
        return has_come;
      });
}

}  // namespace

void time_inputs(const Interpreter& interpreter) {
  time_reads<Operation::read>(interpreter);
  time_reads<Operation::read_length>(interpreter);
  time_reads<Operation::read_character>(interpreter);
  for (const Operation operation : {Operation::hang, Operation::control}) {
    interpreter.before(operation, [](Call&) {
      const SignalsPostponed postponed;
      end_answer();
    });
  }
}

void attach(Process& process, Runs& its_runs) {
  watched = &process;
  runs = &its_runs;
  if (!process.settings().label.empty()) label = new LocalVariable(process.settings().label);
  for (const Operation operation :
       {Operation::lock, Operation::add_lock, Operation::zallocate, Operation::merge, Operation::call_out}) {
    process.interpreter().before(operation, [](Call&) {
      const SignalsPostponed postponed;
      has_used_cluster = true;
      follow_label(/*in_reference=*/false);
    });
  }
  if (label == nullptr) return;
  // Here a run ends more cheaply than in the middle of the command.
  for (const Operation operation :
       {Operation::begin_locks, Operation::begin_transaction, Operation::commit}) {
    process.interpreter().before(operation, [](Call&) {
      const SignalsPostponed postponed;
      follow_label(/*in_reference=*/false);
    });
  }
}

void on_reference() {
  has_used_cluster = true;
  follow_label(/*in_reference=*/true);
}

}  // namespace larch::gtm::insight
