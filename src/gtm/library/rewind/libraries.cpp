#include "gtm/library/rewind/libraries.h"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <map>

#include "base/planted.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/rewind/pages.h"
#include "gtm/library/rewind/rivals.h"
#include "gtm/library/rewind/settle.h"

namespace larch::gtm::rewind {
namespace {

// ICU's names end with its version. The engine resets a converter for each use.
constexpr auto kPureFunctions = std::to_array<std::string_view>(
    {"u_is", "u_str", "u_get", "u_toupper", "u_charType", "ucnv_get", "ucnv_convertEx"});
constexpr size_t kMostFunctions = 1024;

std::vector<Memory>& m_libraries = *new std::vector<Memory>;
std::map<void*, void*>& guarded_functions = *new std::map<void*, void*>;
decltype(&::dlclose) next_close = nullptr;

// Where the outermost call-out returns to. M code calls every operation from one depth of the stack, so its
// next one writes over that word, however the call-out ended.
const uintptr_t* call_out_slot = nullptr;
uintptr_t call_out_return = 0;

// A routine's header begins with a stub of code and this label.
bool is_routine(const void* symbol, const dl_find_object& library) {
  constexpr size_t kStart = 32;
  const auto* bytes = static_cast<const char*>(symbol);
  const size_t size = std::min<size_t>(kStart, static_cast<const char*>(library.dlfo_map_end) - bytes);
  return std::string_view(bytes, size).find("GTM_CODE") != std::string_view::npos;
}

void before_foreign_call(Call& /*call*/) {
  barrier("plugin");
  note_foreign_call();
}

void* guarded(void* function) {
  if (guarded_functions.size() >= kMostFunctions) {
    forbid("it uses too many functions of other libraries");
    return function;
  }
  void*& guard = guarded_functions[function];
  if (guard == nullptr) guard = detour(function, before_foreign_call);
  return guard;
}

void* look_up(void* handle, const char* name) noexcept {
  const SignalsPostponed postponed;
  void* found = ::dlsym(handle, name);
  if (found == nullptr || is_in_m_library(found)) return found;
  dl_find_object library{};
  if (::_dl_find_object(found, &library) != 0) return found;
  if (is_routine(found, library)) {
    m_libraries.emplace_back(static_cast<uint8_t*>(library.dlfo_map_start),
                             static_cast<uint8_t*>(library.dlfo_map_end));
    return found;
  }
  barrier("dlsym");
  Dl_info about{};
  void* symbol = nullptr;
  ::dladdr1(found, &about, &symbol, RTLD_DL_SYMENT);
  const bool is_data =
      symbol != nullptr && ELF64_ST_TYPE(static_cast<Elf64_Sym*>(symbol)->st_info) == STT_OBJECT;
  const bool is_pure = std::string_view(about.dli_fname).find("/libicu") != std::string_view::npos &&
                       std::ranges::any_of(kPureFunctions, [&](std::string_view start) {
                         return std::string_view(name).starts_with(start);
                       });
  return is_data || is_pure || planted(Bug::rewind_passes_plugin) ? found : guarded(found);
}

// The engine may call an overdue timer's handler with no signal, as it sets or cancels another. A call-out
// reaches its function for starting one through those that it exports, or by a pointer in GT.M's table.
void guard_timer_handlers(const Engine& engine) {
  const SignalsPostponed postponed;
  const auto calls_in = [&](const char* name) {
    return engine.calls_in(engine.function_starting_at(engine.function<void>(name)));
  };
  const auto calls = calls_in("gtm_start_timer");
  if (calls.size() != 1) return forbid("the engine starts a call-out's timers in an unknown way");
  const size_t start_timer = calls.begin()->first;
  const Hook guard = [&engine](Call& call) {
    const SignalsPostponed in_hook;
    void*& handler = call.argument<void*>(2);
    if (handler != nullptr && is_foreign(engine, handler)) handler = guarded(handler);
  };
  engine.before_calls(calls.at(start_timer), guard);
  if (engine.is_yottadb()) return engine.before_calls(calls_in("ydb_timer_start")[start_timer], guard);
  const Memory variables = engine.writable_pages();
  void* const code = engine.function_at<void>(start_timer);
  std::ranges::replace(std::span(reinterpret_cast<void**>(variables.data()), variables.size() / sizeof code),
                       code, detour(code, guard));
}

int close_library(void* handle) noexcept {
  const int outcome = next_close(handle);
  const SignalsPostponed postponed;
  std::erase_if(m_libraries, [](Memory each) {
    dl_find_object library{};
    return ::_dl_find_object(each.data(), &library) != 0;
  });
  return outcome;
}

}  // namespace

void watch_libraries(const Interpreter& interpreter) {
  interpreter.engine().redirect("dlsym", look_up);
  interpreter.engine().before("dlopen", before_foreign_call);  // It runs constructors.
  next_close = interpreter.engine().redirect("dlclose", close_library);
  interpreter.before(Operation::call_out, [&interpreter](Call& call) {
    if (call_out_slot == nullptr) guard_timer_handlers(interpreter.engine());
    if (&call.return_address < call_out_slot && is_beneath_call_out()) return;
    call_out_slot = &call.return_address;
    call_out_return = call.return_address;
  });
}

bool is_in_m_library(const void* code) {
  return std::ranges::any_of(m_libraries, [&](Memory library) { return contains(library, code); });
}

bool is_beneath_call_out() {
  return __builtin_frame_address(0) < call_out_slot && *call_out_slot == call_out_return &&
         !planted(Bug::rewind_beneath_call_out);
}

}  // namespace larch::gtm::rewind
