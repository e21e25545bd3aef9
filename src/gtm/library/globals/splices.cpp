#include "gtm/library/globals/splices.h"

#include <tuple>

#include "base/check.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/rewind/rewind.h"

namespace larch::gtm {
namespace {

// The last one, until the next reference.
struct Made {
  Splice splice;
  const Value* result = nullptr;
  Value value{};
  // M code calls every operation from one depth, so this word of the stack always says where the present one
  // returns to.
  const volatile uintptr_t* return_slot = nullptr;
  uintptr_t return_address = 0;
};
Made made;

// A named variable's splice puts its result straight there. Any other's is one of the frame's temporaries, as
// the old value is, and those lie just below the frame.
bool may_be_of_node(const Call& call, uintptr_t result, uintptr_t frame) {
  constexpr uintptr_t kMostTemporaries = 4096;  // In bytes.
  return result < frame && result + kMostTemporaries > call.registers[0];
}

// The very next operation stores the result. If that makes no reference, its target was an indirect variable
// or in a file, and a later set is another command's.
bool is_in_next_operation() {
  constexpr uintptr_t kLongestCall = 20;  // With two arguments, in bytes of code. No two calls are as short.
  return *made.return_slot - made.return_address - 1 < kLongestCall;
}

void intercept(const Interpreter& interpreter, size_t entry, size_t last_argument) {
  interpreter.before_entry(entry, [&interpreter, last_argument](Call& call) {
    made.result = nullptr;
    if (!may_be_of_node(call, call.registers[last_argument], interpreter.frame())) return;
    const Splice splice{call.target, call.registers};
    splice.make();
    call.skip();
    const Value* result = call.argument<const Value*>(last_argument);
    made = {splice, result, *result, &call.return_address, call.return_address};
  });
}

}  // namespace

void Splice::make() const {
  using Word = uintptr_t;
  std::apply(reinterpret_cast<void (*)(Word, Word, Word, Word, Word, Word)>(operation), arguments);
}

// The engine fills those entries as it starts, for its character set. So this waits until it opens a region.
void intercept_splices(const Interpreter& interpreter) {
  rewind::keep_values(made);
  interpreter.engine().before("connect", [&interpreter](Call&) {
    static bool is_done = false;
    if (std::exchange(is_done, true)) return;
    const SignalsPostponed postponed;
    LARCH_CHECK(!rewind::has_checkpoint());
    for (const size_t entry : interpreter.layout().splices_of_five) intercept(interpreter, entry, 4);
    for (const size_t entry : interpreter.layout().splices_of_six) intercept(interpreter, entry, 5);
  });
}

std::optional<Splice> take_splice(const Value* value) {
  if (made.result == nullptr || std::exchange(made.result, nullptr) != value || !is_in_next_operation())
    return std::nullopt;
  return value->text == made.value.text && value->size == made.value.size ? std::optional(made.splice)
                                                                          : std::nullopt;
}

}  // namespace larch::gtm
