#include "gtm/library/engine/interpreter.h"

#include <algorithm>
#include <stdexcept>

namespace larch::gtm {

Interpreter::Interpreter(Layout layout) : layout_(std::move(layout)) {
  const size_t last =
      std::max({layout_.transaction_level, layout_.out_of_time, layout_.event, layout_.job,
                layout_.local_names, layout_.local_locks, layout_.frame, layout_.error_code,
                layout_.error_frame, layout_.restarts, layout_.tries, layout_.used_files, layout_.key,
                layout_.found_key, layout_.region, layout_.symbols, std::ranges::max(layout_.operations)});
  if (layout_.build != engine_.build() || last + sizeof(Value) >= engine_.variables().size())
    throw std::runtime_error("GT.M has changed since `larch gtm-env` ran: run that again");
  std::ranges::transform(layout_.operations, originals_.begin(),
                         [&](size_t at) { return variable<void*>(at); });
}

int Interpreter::level() const {
  Value level{};
  original<void(int, Value*)>(Operation::get_special)(layout_.level_special, &level);
  return static_cast<int>(std::lround(level.number()));
}

// Each record begins with a pointer to the next.
bool Interpreter::has_changed_file() const {
  if (layout_.file_changes == 0) return has_used_file();
  for (char* file = variable<char*>(layout_.used_files); file != nullptr;
       file = *reinterpret_cast<char**>(file)) {
    if (*reinterpret_cast<uint32_t*>(file + layout_.file_changes) != 0) return true;
  }
  return false;
}

void Interpreter::before_entry(size_t entry, Hook hook) const {
  void*& code = variable<void*>(entry);
  code = detour(code, std::move(hook));
}

}  // namespace larch::gtm
