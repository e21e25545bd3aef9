#include "gtm/library/views.h"

#include <fmt/core.h>

#include <cstdlib>

#include "gtm/library/signals.h"
#include "tree/zwr.h"

namespace larch::gtm {
namespace {

// The argument is copied, since the engine moves its strings about. The result lasts until it next runs.
std::string_view view(const Interpreter& interpreter, std::string_view keyword, std::string_view prefix,
                      std::string_view argument) {
  std::array<char, 64> text{};
  const char* end = fmt::format_to_n(text.data(), text.size(), "{}{}", prefix, argument).out;
  Value first = Value::of(keyword);
  Value second = Value::of({text.data(), end});
  Value result{};
  interpreter.original<void(int, Value*, ...)>(Operation::view_function)(3, &result, &first, &second);
  return result.string();
}

}  // namespace

void guard_views(const Interpreter& interpreter) {
  interpreter.before(Operation::view, [](Call& call) {
    const SignalsPostponed postponed;
    static Value flush = Value::of("JNLFLUSH");
    const std::string keyword = upper_case(call.argument<Value*>(1)->string());
    const auto is = [&](std::string_view whole, size_t least) {
      return keyword.size() >= least && whole.starts_with(keyword);
    };
    // It would keep each SET in a buffer that a halt drops. On a local file it does nothing.
    if (is("ZDEFER", 5)) call.skip();
    // It would read the header of a remote region's file. A flush waits for the journals too.
    if (is("JNLWAIT", 4)) call.argument<Value*>(1) = &flush;
  });
}

bool is_sent_to_library(const Interpreter& interpreter, const Settings& settings, std::string_view name) {
  if (name.starts_with("%Y")) return false;  // The engine keeps these for itself.
  const std::string_view regions = view(interpreter, "REGION", "^", name);
  if (regions.find(',') != std::string_view::npos) return false;  // A remote global has only one.
  const std::string_view file = view(interpreter, "GVFILE", "", regions);
  const SignalsPostponed postponed;
  const std::string variable = fmt::format("GTCM_{}", file.substr(0, file.find(':')));
  const char* address = std::getenv(variable.c_str());  // NOLINT(concurrency-mt-unsafe)
  return address != nullptr && (address == kInProcessAddress || address == settings.address());
}

}  // namespace larch::gtm
