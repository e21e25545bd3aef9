#include "gtm/library/rewind/barriers.h"

#include <sys/socket.h>
#include <unistd.h>
#include <unwind.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <utility>

#include "base/planted.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/host.h"
#include "gtm/library/rewind/file_reads.h"
#include "gtm/library/rewind/routine_files.h"
#include "gtm/library/rewind/settle.h"

namespace larch::gtm::rewind {
namespace {

// They change nothing but their arguments, and what they tell is no other process's doing.
constexpr std::string_view kPure =
    " __ctype_b_loc __ctype_toupper_loc __cxa_finalize __errno_location __fdelt_chk __isoc99_vsscanf"
    " __longjmp_chk __memcpy_chk __memmove_chk __memset_chk __sigsetjmp __snprintf_chk __strcat_chk"
    " __strcpy_chk __strncat_chk __strncpy_chk __vsnprintf_chk __xpg_basename _setjmp asctime asctime_r ctime"
    " ctime_r difftime dirname dlerror fabs floor getcwd getegid getenv geteuid getgid gethostname"
    " getpagesize getpid getrlimit64 getuid gmtime localtime localtime_r longjmp memchr memcmp"
    " memcpy memmove memset mktime pow pthread_self sbrk sigaddset sigdelset sigemptyset sigfillset"
    " sigismember siglongjmp snprintf sqrt stpcpy stpncpy strcasecmp strcasestr strcat strchr strcmp strcpy"
    " strcspn strerror strftime strlen strncasecmp strncat strncmp strncpy strnlen strrchr strstr strtod"
    " strtok_r strtol strtoll strtoul strtoull sysconf vsnprintf ";

// They change nothing, but tell that time has passed.
constexpr std::string_view kTimers = " getrusage times ";

// A rewind undoes them, or their hooks know when they are barriers.
constexpr std::string_view kHandled =
    " calloc clock_gettime dlsym drand48 free malloc mmap64 munmap pthread_sigmask realloc recv sendmsg"
    " setitimer sigprocmask srand48 time timer_create timer_delete timer_settime ";

bool is_among(std::string_view name, std::string_view list) {
  for (size_t at = 0; (at = list.find(name, at + 1)) != std::string_view::npos;) {
    if (list[at - 1] == ' ' && list[at + name.size()] == ' ') return true;
  }
  return false;
}

const Engine* engine = nullptr;

Hook hook_for(std::string_view name) {
  if (is_among(name, kPure) || is_among(name, kHandled)) return nullptr;
  if (planted(Bug::rewind_passes_output) && name == "write") return nullptr;
  if (is_among(name, " write send ")) return [name](Call&) { output_barrier(name); };
  if (is_among(name, kTimers)) return [](Call&) { note_input(); };
  if (Hook hook = hook_for_routine_files(name)) return hook;
  if (is_among(name, " exit _exit pthread_create ")) {
    return [name](Call&) {
      barrier(name);
      forbid(name == "pthread_create" ? "the engine has started a thread" : "the process is ending");
    };
  }
  return [name](Call&) { barrier(name); };
}

decltype(&::clock_gettime) next_read_clock = nullptr;

int read_clock(clockid_t clock, timespec* time) noexcept {
  if (clock != CLOCK_REALTIME) return next_read_clock(clock, time);
  before_clock();
  const int outcome = next_read_clock(clock, time);
  after_clock(time->tv_sec);
  return outcome;
}

// A write tells the program nothing if a link takes all of it at once, since a slower link would have too.
// Others may find what is in a file, though, and the program may rely on that.
template <class... More>
auto watching_output(ssize_t (*next)(int, const void*, size_t, More...), int descriptor, const void* bytes,
                     size_t size, More... more) {
  constexpr Duration kAtOnce = 1ms;
  const Instant began = BootClock::now();
  const ssize_t written = next(descriptor, bytes, size, more...);
  const SignalsPostponed keeps_errno;
  if (std::cmp_not_equal(written, size) || BootClock::now() - began > kAtOnce || !is_link(descriptor))
    note_input();
  return written;
}

void watch_output() {
  static decltype(&::write) const next_write = engine->redirect(
      "write", +[](int descriptor, const void* bytes, size_t size) {
        return watching_output(next_write, descriptor, bytes, size);
      });
  static decltype(&::send) const next_send = engine->redirect(
      "send", +[](int descriptor, const void* bytes, size_t size, int flags) {
        return watching_output(next_send, descriptor, bytes, size, flags);
      });
}

// The real one may still show the last second for some milliseconds, and a run's deadline would not be its
// end.
time_t read_seconds(time_t* time) noexcept {
  timespec now{};
  read_clock(CLOCK_REALTIME, &now);
  return time != nullptr ? *time = now.tv_sec : now.tv_sec;
}

// Else a try that drew a number which led to a conflict would be replaced by one that drew another.
std::array<unsigned short, 3> random_state{};

void seed_random(long seed) noexcept {
  constexpr unsigned short kLowWord = 0x330e;  // As POSIX has it.
  random_state = {kLowWord, static_cast<unsigned short>(seed), static_cast<unsigned short>(seed >> 16)};
}

double draw_random() noexcept { return ::erand48(random_state.data()); }

}  // namespace

void raise_barriers(const Interpreter& interpreter) {
  engine = &interpreter.engine();
  keep(routine_files());
  watch_file_reads(interpreter);
  if (!planted(Bug::rewind_keeps_random)) keep_values(random_state);
  engine->redirect("srand48", seed_random);
  engine->redirect("drand48", draw_random);
  next_read_clock = engine->redirect("clock_gettime", read_clock);
  engine->redirect("time", read_seconds);
  watch_output();
  engine->before_each_import(hook_for);
  // A timer that rang in a barrier would be missed by the wait that follows it, or be taken for its end.
  const auto stop_at = [&](Operation operation) {
    interpreter.before(operation, [operation](Call& call) {
      if (!is_file_read(operation, call)) barrier(kOperationNames[static_cast<size_t>(operation)]);
    });
  };
  std::ranges::for_each(kWaits, stop_at);
  stop_at(Operation::call_out);
}

void catch_last_quit() {
  struct Search {
    uintptr_t main = reinterpret_cast<uintptr_t>(engine->function<void>("gtm_main"));
    bool is_next = false;
    void** slot = nullptr;
  } search;
  const auto look = [](_Unwind_Context* frame, void* data) {
    Search& so_far = *static_cast<Search*>(data);
    if (!std::exchange(so_far.is_next, ::_Unwind_GetRegionStart(frame) == so_far.main)) return _URC_NO_REASON;
    void** slot = reinterpret_cast<void**>(::_Unwind_GetCFA(frame)) - 1;
    if (reinterpret_cast<uintptr_t>(*slot) == ::_Unwind_GetIP(frame)) so_far.slot = slot;
    return _URC_END_OF_STACK;
  };
  ::_Unwind_Backtrace(look, &search);
  if (search.slot == nullptr) return forbid("the engine started in an unknown way");
  if (planted(Bug::rewind_passes_last_quit)) return;
  *search.slot = detour(*search.slot, [](Call&) {
    barrier("quit");
    forbid("the process is ending");
  });
}

}  // namespace larch::gtm::rewind
