#include "gtm/library/rewind/file_reads.h"

#include <sys/stat.h>

#include <set>

#include "base/check.h"
#include "gtm/library/engine/signals.h"

namespace larch::gtm::rewind {
namespace {

using ReadOperation = int(void*, void*, void*);

const Interpreter* reader = nullptr;
// As $IO names them. It changes only past a barrier, so no rewind need restore it.
auto& known_files = *new std::set<std::string>;
std::string& device = *new std::string;  // Of the latest READ.
bool is_in_read = false;

template <Operation kOperation>
void mark_reads() {
  static ReadOperation* const next = reader->replace(
      kOperation, +[](void* first, void* second, void* third) {
        is_in_read = true;
        const int outcome = next(first, second, third);
        is_in_read = false;
        return outcome;
      });
}

void note_kind_of_device(Call& call) {
  const SignalsPostponed postponed;
  struct stat status {};
  if (!is_in_read || known_files.contains(device)) return;
  LARCH_CHECK(!has_checkpoint());
  if (::fstat(call.argument<int>(0), &status) == 0 && S_ISREG(status.st_mode)) known_files.insert(device);
}

}  // namespace

void watch_file_reads(const Interpreter& interpreter) {
  reader = &interpreter;
  keep_values(is_in_read);
  mark_reads<Operation::read>();
  mark_reads<Operation::read_length>();
  mark_reads<Operation::read_character>();
  interpreter.engine().before("read", note_kind_of_device);
  interpreter.engine().before(interpreter.engine().long_jump(), [](Call&) { is_in_read = false; });
  // The name may then be another device's.
  for (const Operation operation : {Operation::open, Operation::close}) {
    interpreter.before(operation, [](Call&) {
      const SignalsPostponed postponed;
      known_files.clear();
    });
  }
}

// A timer could ring in the barrier that comes in the middle of a timed one.
bool is_file_read(Operation operation, Call& call) {
  if (operation != Operation::read && operation != Operation::read_length &&
      operation != Operation::read_character)
    return false;
  const SignalsPostponed postponed;
  // Only now, since this takes from the pool of strings into which the engine reads.
  Value name{};
  reader->original<void(int, Value*)>(Operation::get_special)(reader->layout().device_special, &name);
  device.assign(name.text, name.size);
  if (!known_files.contains(device) || reader->transaction_level() > 0) return false;
  const Value& timeout = *call.argument<Value*>(operation == Operation::read_length ? 2 : 1);
  return timeout.thousandths() == reader->layout().no_timeout;
}

}  // namespace larch::gtm::rewind
