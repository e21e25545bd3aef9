#include "gtm/library/barriers.h"

#include <dlfcn.h>
#include <fmt/core.h>
#include <link.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/planted.h"
#include "gtm/library/engine/imports.h"
#include "gtm/library/engine/signals.h"

namespace larch::gtm {
namespace {

namespace fs = std::filesystem;

Process* process = nullptr;
void* (*next_dlopen)(const char*, int) = nullptr;
int (*next_semget)(key_t, int, int) = nullptr;

// A library of M routines calls nothing by itself.
bool may_reach_outside(void* library) {
  const link_map* image = nullptr;
  if (::dlinfo(library, RTLD_DI_LINKMAP, &image) != 0) return true;
  const std::string name = fs::path(image->l_name).filename();
  if (name == "liblarch-gtm.so" || name.starts_with("libicu")) return false;
  for (const Elf64_Dyn* entry = image->l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_NEEDED || entry->d_tag == DT_JMPREL) return true;
  }
  return false;
}

// Call-outs and plugins, such as that for TLS, do their own output.
void* open_library(const char* path, int flags) {
  void* library = next_dlopen(path, flags);
  const SignalsPostponed postponed;
  if (library != nullptr && path != nullptr && may_reach_outside(library))
    process->stop_deferring(fmt::format("{} may write by itself", path));
  return library;
}

// A file with ASYNCIO can be read only in whole blocks. One that can't be read at all may be a database.
bool is_database(int descriptor) {
  constexpr size_t kBlock = 4096;
  alignas(kBlock) std::array<char, kBlock> start{};
  struct stat status {};
  if (::fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return false;
  if (::pread(descriptor, start.data(), start.size(), 0) < 0) return errno != EBADF;
  return std::string_view(start.data(), start.size()).starts_with("GDSDYNUNX");
}

// A database file's nodes and locks are in shared memory. The engine opens the file, and then a semaphore.
int open_semaphore(key_t key, int count, int flags) {
  if (const SignalsPostponed postponed; process->is_deferring()) {
    std::error_code error;
    for (const fs::directory_entry& open : fs::directory_iterator("/proc/self/fd", error)) {
      std::error_code absent;
      if (is_database(std::stoi(open.path().filename())))
        process->stop_deferring(fs::read_symlink(open, absent).string() + " is shared with other processes");
    }
    if (error) process->stop_deferring("/proc can't be read");
  }
  return next_semget(key, count, flags);
}

}  // namespace

void defer_behind_barriers(Process& this_process) {
  process = &this_process;
  const Engine& engine = process->engine();
  std::vector<std::string_view> barriers;
  for (const Engine::Import& import : engine.imports()) {
    const Reach reach = reach_of(import.name);
    if (reach == Reach::unknown)
      return process->stop_deferring(fmt::format("this GT.M calls {}", import.name));
    const bool forgotten =
        planted(Bug::unguarded_output) && (import.name == "write" || import.name == "send");
    if (reach == Reach::barrier && !forgotten) barriers.push_back(import.name);
  }
  const Hook barrier = [](Call&) { process->barrier(); };
  for (const std::string_view import : barriers) engine.before(import, barrier);
  // A timer that rang in a barrier would be missed by the wait that follows it, or be taken for its end.
  for (const Operation operation : kWaits) process->interpreter().before(operation, barrier);
  next_dlopen = engine.redirect("dlopen", open_library);
  next_semget = engine.redirect("semget", open_semaphore);
}

}  // namespace larch::gtm
