#include "gtm/library/globals/splices.h"

#include <tuple>

#include "base/check.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/rewind/rewind.h"

namespace larch::gtm {
namespace {

Splice last_splice;
const Value* spliced = nullptr;  // Its result.
const char* spliced_text = nullptr;
uint32_t spliced_size = 0;

// A variable's splice puts its result straight there. A node's is one of the frame's temporaries, as the old
// value is, and those lie just below the frame.
bool is_of_node(const Call& call, uintptr_t result, uintptr_t frame) {
  constexpr uintptr_t kMostTemporaries = 4096;  // In bytes.
  return result < frame && result + kMostTemporaries > call.registers[0];
}

void intercept(const Interpreter& interpreter, size_t entry, size_t last_argument) {
  interpreter.before_entry(entry, [&interpreter, last_argument](Call& call) {
    if (!is_of_node(call, call.registers[last_argument], interpreter.frame())) return;
    spliced = nullptr;
    last_splice = {call.target, call.registers};
    last_splice.make();
    call.skip();
    spliced = call.argument<const Value*>(last_argument);
    spliced_text = spliced->text;
    spliced_size = spliced->size;
  });
}

}  // namespace

void Splice::make() const {
  using Word = uintptr_t;
  std::apply(reinterpret_cast<void (*)(Word, Word, Word, Word, Word, Word)>(operation), arguments);
}

// The engine fills those entries as it starts, for its character set. So this waits until it opens a region.
void intercept_splices(const Interpreter& interpreter) {
  rewind::keep_values(spliced, last_splice, spliced_text, spliced_size);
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
  if (spliced == nullptr || std::exchange(spliced, nullptr) != value) return std::nullopt;
  return value->text == spliced_text && value->size == spliced_size ? std::optional(last_splice)
                                                                    : std::nullopt;
}

}  // namespace larch::gtm
