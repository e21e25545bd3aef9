#include "gtm/library/transactions/time_limit.h"

#include <algorithm>
#include <string>

#include "gtm/library/guards/interrupts.h"
#include "gtm/library/rewind/rewind.h"

namespace larch::gtm {
namespace {

using Special = void(int variable, Value* value);

struct Start {
  uint64_t number = 0;
  uintptr_t place = 0;
  Instant try_began = kNever;
  Duration last_try{};
  Duration spent{};  // By the earlier tries that a file would have made too.
};

const Interpreter* interpreter = nullptr;
Special* next_get = nullptr;
Special* next_set = nullptr;
uint64_t starts = 0;
Duration true_limit{};  // While it is lowered.
Start furthest;         // It outlasts a rewind.

void set_limit(Duration limit) {
  const std::string seconds = std::to_string(std::chrono::ceil<std::chrono::seconds>(limit).count());
  Value value = Value::of(seconds);
  interpreter->original<Special>(Operation::set_special)(interpreter->layout().max_time_special, &value);
}

template <Special*& Next>
void with_true_limit(int variable, Value* value) {
  restore_time_limit();
  Next(variable, value);
}

}  // namespace

void restore_time_limit() {
  if (true_limit > 0s) set_limit(std::exchange(true_limit, {}));
}

void spend_time_limit(uintptr_t place) {
  if (++starts < furthest.number) return;
  if (starts > furthest.number || place != furthest.place) {
    furthest = {starts, place, BootClock::now()};
    return;
  }
  furthest.try_began = BootClock::now();
  true_limit = std::chrono::round<std::chrono::seconds>(longest_transaction());
  if (true_limit > 0s) set_limit(std::max<Duration>(true_limit - furthest.spent, 1s));
}

void pause_time_limit() {
  if (furthest.try_began != kNever)
    furthest.last_try = BootClock::now() - std::exchange(furthest.try_began, kNever);
}

void rewind_time_limit(bool has_met_write) {
  pause_time_limit();
  const Duration lost = std::exchange(furthest.last_try, {});
  if (has_met_write) furthest.spent += lost;
}

void guard_time_limit(const Interpreter& this_interpreter) {
  interpreter = &this_interpreter;
  rewind::keep_values(starts, true_limit);
  next_get = interpreter->replace(Operation::get_special, with_true_limit<next_get>);
  next_set = interpreter->replace(Operation::set_special, with_true_limit<next_set>);
  for (const Operation operation : {Operation::zshow, Operation::job_exam})
    interpreter->before(operation, [](Call&) { restore_time_limit(); });
  // After a rewind it may take another path, and come to that TSTART only much later.
  for (const Operation operation : kWaits) {
    interpreter->before(operation, [](Call&) {
      if (interpreter->transaction_level() == 0) furthest = {};
    });
  }
}

}  // namespace larch::gtm
