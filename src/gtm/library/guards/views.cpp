#include "gtm/library/guards/views.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>

#include "gtm/library/engine/routine_name.h"
#include "gtm/library/engine/signals.h"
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

// The engine takes any start of a keyword that no other has.
bool is_keyword(const Value* given, std::string_view keyword, size_t least) {
  const SignalsPostponed postponed;
  return given->string().size() >= least && keyword.starts_with(upper_case(given->string()));
}

// Each of these works on a region's file, and crashes if it has none.
constexpr auto kFileKeywords = std::to_array<std::pair<std::string_view, size_t>>({{"DBFLUSH", 3},
                                                                                   {"DBSYNC", 3},
                                                                                   {"EPOCH", 1},
                                                                                   {"FLUSH", 2},
                                                                                   {"GVSRESET", 4},
                                                                                   {"JNLERROR", 4},
                                                                                   {"JNLFLUSH", 5},
                                                                                   {"NOSTATSHARE", 3},
                                                                                   {"POOLLIMIT", 2},
                                                                                   {"STATSHARE", 3}});

// The arguments are their count, the keyword, and perhaps a list of regions.
void leave_out_remote_regions(const Interpreter& interpreter, Call& call) {
  // An error of the engine's runs no destructor.
  static std::string& listed = *new std::string;
  static std::string& kept = *new std::string;
  static Value local_regions;
  {
    const SignalsPostponed postponed;
    const bool has_list = call.argument<int>(0) > 1 && !is_keyword(call.argument<Value*>(1), "JNLERROR", 4);
    listed = has_list ? call.argument<Value*>(2)->string() : "";
    kept.clear();
  }
  if (listed.empty() || listed == "*") {
    // The engine itself leaves out those that are open.
    for (std::string_view next = view(interpreter, "GVNEXT", "", ""); !next.empty();
         next = view(interpreter, "GVNEXT", "", listed)) {
      {
        const SignalsPostponed postponed;
        listed = next;
      }
      is_remote(interpreter, listed);
    }
    return;
  }
  for (std::string_view rest = listed; !rest.empty();) {
    const std::string_view region = rest.substr(0, rest.find(','));
    rest.remove_prefix(std::min(region.size() + 1, rest.size()));
    if (is_remote(interpreter, region)) continue;
    const SignalsPostponed postponed;
    kept.append(kept.empty() ? "" : ",").append(region);
  }
  if (kept.empty()) return call.skip();
  call.argument<Value*>(2) = &(local_regions = Value::of(kept));
}

// ^%GBLDEF uses it, and it would crash too. The engine's error quotes the keyword that it doesn't know.
void refuse_remote_tree(const Interpreter& interpreter, Call& call, int place) {
  static Value refusal = Value::of("YDIRTREE of a global that is in no local file");
  Value*& keyword = call.argument<Value*>(place);
  if (call.argument<int>(0) <= place || !is_keyword(keyword, "YDIRTREE", 6)) return;
  const std::string_view regions =
      view(interpreter, "REGION", "^", call.argument<Value*>(place + 1)->string());
  if (regions.find(',') == std::string_view::npos && is_remote(interpreter, regions)) keyword = &refusal;
}

// On learning that a region is remote, ^%GBLDEF raises an error in a place where its own trap loops for ever.
// From here the trap returns its 0.
void refuse_access_method(const Interpreter& interpreter, Call& call) {
  static Value refusal = Value::of("GVACCESS_METHOD of a remote region");
  Value*& keyword = call.argument<Value*>(2);
  if (call.argument<int>(0) != 3 || keyword->string() != "GVACCESS_METHOD") return;
  if (const SignalsPostponed postponed;
      upper_case(routine_named_by(header_of(interpreter.frame()))) != "%GBLDEF")
    return;
  if (is_remote(interpreter, call.argument<Value*>(3)->string())) keyword = &refusal;
}

// The engine has none for a remote region, and programs take each counter for granted.
void give_zero_counters(const Interpreter& interpreter, Call& call) {
  if (call.argument<int>(0) != 3 || !is_keyword(call.argument<Value*>(2), "GVSTATS", 4)) return;
  const std::string_view region = call.argument<Value*>(3)->string();
  if (region.empty() || region.find_first_of("*,") != std::string_view::npos ||
      !is_remote(interpreter, region))
    return;
  *call.argument<Value*>(1) = Value::of(interpreter.layout().zero_counters);
  call.skip();
}

}  // namespace

bool is_remote(const Interpreter& interpreter, std::string_view region) {
  return view(interpreter, "GVACCESS_METHOD", "", region) == "CM";
}

void guard_views(const Interpreter& interpreter) {
  interpreter.before(Operation::view, [&interpreter](Call& call) {
    static Value flush = Value::of("JNLFLUSH");
    Value*& keyword = call.argument<Value*>(1);
    // It would keep each SET in a buffer that a halt drops. On a local file it does nothing.
    if (is_keyword(keyword, "ZDEFER", 5)) call.skip();
    // It would read the header of a remote region's file. A flush waits for the journals too.
    if (is_keyword(keyword, "JNLWAIT", 4)) keyword = &flush;
    if (std::ranges::any_of(kFileKeywords,
                            [&](const auto& each) { return is_keyword(keyword, each.first, each.second); }))
      leave_out_remote_regions(interpreter, call);
    refuse_remote_tree(interpreter, call, 1);
  });
  interpreter.before(Operation::view_function, [&interpreter](Call& call) {
    refuse_remote_tree(interpreter, call, 2);
    refuse_access_method(interpreter, call);
    give_zero_counters(interpreter, call);
  });
}

void open_only_region(const Interpreter& interpreter) {
  const auto after = [&](std::string_view region) { return view(interpreter, "GVNEXT", "", region); };
  if (after(after("")).empty()) is_remote(interpreter, after(""));
}

bool is_sent_to_library(const Interpreter& interpreter, const Settings& settings, std::string_view name) {
  if (name.starts_with("%Y")) return false;  // The engine keeps these for itself.
  const std::string_view regions = view(interpreter, "REGION", "^", name);
  if (regions.find(',') != std::string_view::npos) return false;  // A remote global has only one.
  const std::string_view file = view(interpreter, "GVFILE", "", regions);
  const SignalsPostponed postponed;
  const size_t colon = file.find(':');
  if (colon == std::string_view::npos || !settings.is_own_database(file.substr(colon + 1))) return false;
  const std::string variable = fmt::format("GTCM_{}", file.substr(0, colon));
  const char* address = std::getenv(variable.c_str());  // NOLINT(concurrency-mt-unsafe)
  return address != nullptr && address == kInProcessAddress;
}

}  // namespace larch::gtm
