// Lets every program of the shell take a $JOB for a process id: in kill(), and in paths under /proc. No
// process id has eight digits, so other calls pass unchanged.
#include "job_ids.h"

#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kDigits = 8, kFirstJob = 10000000, kLastJob = 99999999 };

// Each of the functions takes only integers and pointers, and so passes them in registers.
typedef intptr_t Function(intptr_t, intptr_t, intptr_t, intptr_t, intptr_t);

// It is looked up at the start, since a signal handler must not, but another library's start may come first.
#define NEXT(name)                                                            \
  static Function* next_##name(void) {                                        \
    static Function* _Atomic next;                                            \
    return next != NULL ? next : (next = (Function*)dlsym(RTLD_NEXT, #name)); \
  }                                                                           \
  __attribute__((constructor)) static void look_up_##name(void) { (void)next_##name(); }

// 0 unless the job shares this folder, and can be seen from here. See library/jobs/job_numbers.h.
static pid_t process_of(pid_t job) {
  static _Atomic int kept = -1;
  int file = kept;
  const char* folder = getenv("larch_gtm_folder");
  if (file < 0 && folder != NULL) {
    char path[PATH_MAX];
    (void)snprintf(path, sizeof path, "%s/jobs", folder);
    file = open(path, O_RDONLY | O_CLOEXEC);
  }
  if (file < 0) return 0;
  // Unlike F_GETLK, this sees the process's own lock too.
  struct flock byte = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = job, .l_len = 1};
  const int is_held = fcntl(file, F_OFD_GETLK, &byte) == 0 && byte.l_type != F_UNLCK;
  is_attached ? (void)(kept = file) : (void)close(file);
  return is_held && byte.l_pid > 0 ? byte.l_pid : 0;
}

// Returns an errno. The shell prints the status, since the program may reap any child by itself.
static int signal_far_job(pid_t job, int signal) {
  if (getenv("larch_gtm_program") == NULL) return ESRCH;  // The environment of release 0.9.0.
  const char* order = signal == SIGTERM ? "--stop" : signal == SIGUSR1 ? "--interrupt" : "";
  char command[160];
  (void)snprintf(command, sizeof command,
                 "\"$larch_gtm_program\" jobs --agent \"$larch_gtm_agent\" %s %d >/dev/null; echo $?", order,
                 job);
  FILE* shell = popen(command, "re");  // NOLINT(cert-env33-c)
  if (shell == NULL) return errno;
  int status = 0;
  while ((status = getc(shell)) == EOF && errno == EINTR && !feof(shell)) continue;
  (void)pclose(shell);
  if (status == '4') return ESRCH;
  return status == '0' && (signal == 0 || *order != 0) ? 0 : EPERM;
}

NEXT(kill)
__attribute__((visibility("default"))) int kill(pid_t pid, int sig) {
  const pid_t id = pid >= kFirstJob && pid <= kLastJob ? process_of(pid) : pid;
  if (id != 0 || pid == 0) return (int)next_kill()(id, sig, 0, 0, 0);
  const int error = signal_far_job(pid, sig);
  if (error != 0) errno = error;
  return error != 0 ? -1 : 0;
}

static const char kProc[] = "/proc/";
enum { kNumberAt = sizeof kProc - 1, kRestAt = kNumberAt + kDigits };

// Apart, so that other calls need no room on their stack.
__attribute__((noinline)) static intptr_t call_for_job(Function* next, intptr_t* words, intptr_t* place) {
  const char* path = *(const char**)place;
  const pid_t id = process_of((pid_t)strtol(path + kNumberAt, NULL, 10));
  char real[PATH_MAX];
  if (id != 0 && snprintf(real, sizeof real, "%s%d%s", kProc, id, path + kRestAt) < PATH_MAX)
    *place = (intptr_t)real;
  return next(words[0], words[1], words[2], words[3], words[4]);
}

static intptr_t call(Function* next, intptr_t* words, int place) {
  const char* path = *(const char**)&words[place];
  if (path != NULL && strncmp(path, kProc, kNumberAt) == 0 &&
      strspn(path + kNumberAt, "0123456789") == kDigits && (path[kRestAt] == 0 || path[kRestAt] == '/'))
    return call_for_job(next, words, &words[place]);
  return next(words[0], words[1], words[2], words[3], words[4]);
}

// Stands in for a function of the C library that has a path at that place among its arguments.
#define TAKES_PATH(name, place)                                                     \
  NEXT(name)                                                                        \
  __attribute__((visibility("default"))) Function own_##name __asm__(#name);        \
  intptr_t own_##name(intptr_t a, intptr_t b, intptr_t c, intptr_t d, intptr_t e) { \
    return call(next_##name(), (intptr_t[]){a, b, c, d, e}, place);                 \
  }

// clang-format off
TAKES_PATH(open, 0) TAKES_PATH(open64, 0) TAKES_PATH(__open_2, 0) TAKES_PATH(__open64_2, 0)
TAKES_PATH(openat, 1) TAKES_PATH(openat64, 1) TAKES_PATH(fopen, 0) TAKES_PATH(fopen64, 0)
TAKES_PATH(stat, 0) TAKES_PATH(stat64, 0) TAKES_PATH(lstat, 0) TAKES_PATH(lstat64, 0)
TAKES_PATH(fstatat, 1) TAKES_PATH(fstatat64, 1) TAKES_PATH(statx, 1)
TAKES_PATH(access, 0) TAKES_PATH(faccessat, 1) TAKES_PATH(getxattr, 0) TAKES_PATH(lgetxattr, 0)
TAKES_PATH(opendir, 0) TAKES_PATH(chdir, 0) TAKES_PATH(readlink, 0) TAKES_PATH(readlinkat, 1)
