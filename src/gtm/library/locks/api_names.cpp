#include "gtm/library/locks/api_names.h"

#include <cstdarg>
#include <utility>

namespace larch::gtm {
namespace {

struct Buffer {
  uint32_t room, size;
  const char* text;
};

int count = 0;
va_list arguments;

void note_arguments(Call& call) {
  count = call.argument<int>(1);
  va_copy(arguments, *call.argument<va_list*>(2));
}

}  // namespace

// Both pass their arguments to one function, as a va_list.
void watch_api_names(const Interpreter& interpreter) {
  const Engine& engine = interpreter.engine();
  const size_t inner =
      engine.function_around(engine.function_at<void>(interpreter.layout().api_lock_calls.at(1))).value();
  for (const char* name : {"ydb_lock_s", "ydb_lock_st"}) {
    const std::vector<size_t> calls =
        engine.calls_in(engine.function_starting_at(engine.function<void>(name)))[inner];
    if (!calls.empty()) engine.before_calls(calls, note_arguments);
  }
}

// NOLINTBEGIN(clang-analyzer-valist.Uninitialized)
LockNames api_names() {
  LockNames names;
  for (; count > 0; --count) {
    const Buffer* name = va_arg(arguments, const Buffer*);
    const size_t depth = va_arg(arguments, int);
    std::vector<std::string> parts{std::string(name->text, name->size)};
    for (const Buffer& each : std::span(va_arg(arguments, const Buffer*), depth))
      parts.emplace_back(std::string_view(each.text, each.size));
    names.add(std::move(parts));
  }
  return names;
}
// NOLINTEND(clang-analyzer-valist.Uninitialized)

}  // namespace larch::gtm
