#include "gtm/library/guards/api_errors.h"

namespace larch::gtm {

void guard_api_errors(const Interpreter& interpreter) {
  if (!interpreter.engine().is_yottadb()) return;
  interpreter.engine().before_callback(interpreter.layout().api_handler, [&interpreter](Call& call) {
    if (int& code = call.argument<int>(0); code == 0) code = interpreter.error_code();
  });
}

}  // namespace larch::gtm
