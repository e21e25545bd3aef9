// LD_PRELOAD reaches every program of a shell, so this is all that it names. It loads the real library only
// into a process that loads GT.M or YottaDB, whenever and however it does. That may be the library of
// another release, so the variables and entry points named here never change.
#include <dlfcn.h>
#include <limits.h>
#include <link.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "job_ids.h"

int is_attached;

struct Search {
  uintptr_t address;
  const char* engine;  // Its path, if that address is in one.
};

static int look_in(struct dl_phdr_info* image, size_t size, void* data) {
  (void)size;
  struct Search* search = data;
  const char* name = basename(image->dlpi_name);
  if (strcmp(name, "libgtmshr.so") != 0 && strcmp(name, "libyottadb.so") != 0) return 0;
  for (const ElfW(Phdr)* part = image->dlpi_phdr; part < image->dlpi_phdr + image->dlpi_phnum; ++part) {
    if (search->address - (image->dlpi_addr + part->p_vaddr) < part->p_memsz)
      search->engine = image->dlpi_name;
  }
  return search->engine != NULL;
}

static int is_beside(const char* program, const char* engine) {
  char path[PATH_MAX] = "";
  const ptrdiff_t length = basename(program) - program;
  return realpath(engine, path) != NULL && basename(path) - path == length &&
         memcmp(path, program, length) == 0;
}

// Each shared object calls this hook for profilers, if anything defines it, once it has been loaded and
// before any of its own code runs. To stand in for dlopen instead would change where that looks for files.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
__attribute__((visibility("default"))) void __gmon_start__(void) {
  struct Search search = {.address = (uintptr_t)__builtin_return_address(0)};
  if (is_attached || dl_iterate_phdr(look_in, &search) == 0) return;
  const char* path = getenv("larch_gtm_library");
  if (path == NULL || *path == 0) return;

  char program[PATH_MAX] = "";
  const int is_known = readlink("/proc/self/exe", program, sizeof program - 1) > 0;
  const int is_mumps = strcmp(basename(program), "mumps") == 0 || strcmp(basename(program), "yottadb") == 0;
  if (is_known && !is_mumps && is_beside(program, search.engine)) return;  // One of its tools, such as MUPIP.

  is_attached = 1;
  void* library = dlopen(path, RTLD_NOW);
  const char* entry = getenv("larch_gtm_proof") != NULL ? "larch_attach_proof" : "larch_attach";
  void (*attach)(int) = library != NULL ? (void (*)(int))dlsym(library, entry) : NULL;
  if (attach == NULL) {
    (void)fprintf(stderr, "%%LARCH-F-SETUP, %s\n", dlerror());
    _exit(EXIT_FAILURE);
  }
  attach(is_mumps);
}
