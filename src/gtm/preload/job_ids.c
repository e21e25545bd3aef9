// Lets every program of the shell take a $JOB for a process id: in kill(), and in paths under /proc. No
// process id has eight digits, so other calls pass unchanged.
#include "job_ids.h"

#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <limits.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "job_file.h"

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

// 0 unless the job shares this folder, and can be seen from here.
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
  const pid_t holder = holder_of_job(file, job, getenv("larch_gtm_agent"));
  is_attached ? (void)(kept = file) : (void)close(file);
  return holder > 0 ? holder : 0;
}

// Returns an errno. The shell prints the status, since the program may reap any child by itself.
static int signal_far_job(pid_t job, int signal) {
  if (getenv("larch_gtm_program") == NULL) return ESRCH;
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

static int is_job_path(const char* path) {
  return path != NULL && strncmp(path, kProc, kNumberAt) == 0 &&
         strspn(path + kNumberAt, "0123456789") == kDigits && (path[kRestAt] == 0 || path[kRestAt] == '/');
}

// The same with the process's id, in `real`. Or as it was, if that is no job of this machine.
static const char* true_path(const char* path, char real[PATH_MAX]) {
  const pid_t id = is_job_path(path) ? process_of((pid_t)strtol(path + kNumberAt, NULL, 10)) : 0;
  return id != 0 && snprintf(real, PATH_MAX, "%s%d%s", kProc, id, path + kRestAt) < PATH_MAX ? real : path;
}

// What was found by that true path, with the job's number again. Null if it lies elsewhere. Free it.
static char* job_path(const char* found, const char* path, const char* real) {
  const size_t folder = kNumberAt + strcspn(real + kNumberAt, "/");
  if (real == path || strncmp(found, real, folder) != 0 || (found[folder] != 0 && found[folder] != '/'))
    return NULL;
  char* named = NULL;
  return asprintf(&named, "%.*s%s", kRestAt, path, found + folder) < 0 ? NULL : named;
}

// Apart, so that other calls need no room on their stack.
__attribute__((noinline)) static intptr_t call_for_job(Function* next, intptr_t* words, int first, int last) {
  char real[2][PATH_MAX];
  words[first] = (intptr_t)true_path(*(const char**)&words[first], real[0]);
  words[last] = (intptr_t)true_path(*(const char**)&words[last], real[1]);
  return next(words[0], words[1], words[2], words[3], words[4]);
}

static intptr_t call(Function* next, intptr_t* words, int first, int last) {
  if (is_job_path(*(const char**)&words[first]) || is_job_path(*(const char**)&words[last]))
    return call_for_job(next, words, first, last);
  return next(words[0], words[1], words[2], words[3], words[4]);
}

static intptr_t call_glob(Function* next, intptr_t* words) {
  char buffer[PATH_MAX];
  const char* pattern = *(const char**)&words[0];
  const char* real = true_path(pattern, buffer);
  const intptr_t outcome = next((intptr_t)real, words[1], words[2], words[3], 0);
  const glob_t* found = *(glob_t**)&words[3];
  for (size_t at = 0; (int)outcome == 0 && at < found->gl_pathc; ++at) {
    char** each = &found->gl_pathv[at + ((words[1] & GLOB_DOOFFS) != 0 ? found->gl_offs : 0)];
    char* named = job_path(*each, pattern, real);
    if (named == NULL) continue;
    free(*each);
    *each = named;
  }
  return outcome;
}

static intptr_t call_realpath(Function* next, intptr_t* words) {
  char buffer[PATH_MAX];
  const char* path = *(const char**)&words[0];
  const char* real = true_path(path, buffer);
  words[0] = next((intptr_t)real, words[1], words[2], 0, 0);
  char* found = *(char**)&words[0];
  char* named = found != NULL ? job_path(found, path, real) : NULL;
  if (named == NULL) return words[0];
  if (words[1] != 0) (void)snprintf(found, PATH_MAX, "%s", named);
  free(words[1] != 0 ? named : found);
  return words[1] != 0 ? words[0] : (intptr_t)named;
}

// Stands in for a function of the C library.
#define STAND_IN(name, how, ...)                                                    \
  NEXT(name)                                                                        \
  __attribute__((visibility("default"))) Function own_##name __asm__(#name);        \
  intptr_t own_##name(intptr_t a, intptr_t b, intptr_t c, intptr_t d, intptr_t e) { \
    return how(next_##name(), (intptr_t[]){a, b, c, d, e}, ##__VA_ARGS__);          \
  }
// It has a path at that place among its arguments.
#define TAKES_PATH(name, place) STAND_IN(name, call, place, place)

// clang-format off
TAKES_PATH(open, 0) TAKES_PATH(open64, 0) TAKES_PATH(__open_2, 0) TAKES_PATH(__open64_2, 0)
TAKES_PATH(openat, 1) TAKES_PATH(openat64, 1) TAKES_PATH(fopen, 0) TAKES_PATH(fopen64, 0)
TAKES_PATH(stat, 0) TAKES_PATH(stat64, 0) TAKES_PATH(lstat, 0) TAKES_PATH(lstat64, 0)
TAKES_PATH(fstatat, 1) TAKES_PATH(fstatat64, 1) TAKES_PATH(statx, 1)
TAKES_PATH(access, 0) TAKES_PATH(faccessat, 1) TAKES_PATH(getxattr, 0) TAKES_PATH(lgetxattr, 0)
TAKES_PATH(opendir, 0) TAKES_PATH(chdir, 0) TAKES_PATH(readlink, 0) TAKES_PATH(readlinkat, 1)
TAKES_PATH(creat, 0) TAKES_PATH(creat64, 0) TAKES_PATH(freopen, 0) TAKES_PATH(freopen64, 0)
TAKES_PATH(eaccess, 0) TAKES_PATH(euidaccess, 0) TAKES_PATH(scandir, 0) TAKES_PATH(scandir64, 0)
TAKES_PATH(statfs, 0) TAKES_PATH(statfs64, 0) TAKES_PATH(statvfs, 0) TAKES_PATH(statvfs64, 0)
TAKES_PATH(chmod, 0) TAKES_PATH(chown, 0) TAKES_PATH(mknod, 0) TAKES_PATH(mkdir, 0)
TAKES_PATH(unlink, 0) TAKES_PATH(unlinkat, 1) TAKES_PATH(execve, 0)
STAND_IN(link, call, 0, 1) STAND_IN(rename, call, 0, 1)
STAND_IN(glob, call_glob) STAND_IN(glob64, call_glob)
STAND_IN(realpath, call_realpath) STAND_IN(__realpath_chk, call_realpath)
