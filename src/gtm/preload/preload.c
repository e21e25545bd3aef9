// LD_PRELOAD reaches every program of a shell, so this is all that it names. It defines no symbol, and loads
// the real library only into GT.M or YottaDB.
#include <dlfcn.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is_named(const char* name) {
  char program[PATH_MAX] = "";
  return readlink("/proc/self/exe", program, sizeof program - 1) > 0 && strcmp(basename(program), name) == 0;
}

static int is_mumps(void) { return is_named("mumps") || is_named("yottadb"); }

// `mumps` is about to load the engine in just this way. A program that calls in to M was linked with it.
static void* find_engine(void) {
  const char* folder = getenv("gtm_dist");
  char* path = NULL;
  const char* file = is_named("yottadb") ? "libyottadb.so" : "libgtmshr.so";
  if (folder == NULL || asprintf(&path, "%s/%s", folder, file) < 0) return NULL;
  void* engine = dlopen(path, RTLD_NOW | (is_mumps() ? RTLD_GLOBAL : RTLD_NOLOAD));
  free(path);
  return engine;
}

__attribute__((constructor)) static void start(void) {
  const char* path = getenv("larch_gtm_library");
  void* engine = path != NULL && *path != 0 ? find_engine() : NULL;
  if (engine == NULL) return;
  void* library = dlopen(path, RTLD_NOW);
  void (*attach)(int) = library != NULL ? (void (*)(int))dlsym(library, "larch_attach") : NULL;
  if (attach == NULL) {
    (void)fprintf(stderr, "%%LARCH-F-SETUP, %s\n", dlerror());
    _exit(EXIT_FAILURE);
  }
  attach(is_mumps());
}
