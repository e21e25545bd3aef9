#include "gtm/library/engine/imports.h"

#include <string>

namespace larch::gtm {
namespace {

// They write, signal, start or end something that others can see, take input, or wait.
constexpr std::string_view kBarriers =
    " __fprintf_chk __isoc99_vfscanf __isoc99_vscanf __open64_2 __syslog_chk __vfprintf_chk _exit accept"
    " bind chdir chmod chown clock_nanosleep close connect creat64 dlclose dlopen dup2 elf_update execl"
    " execve exit fchmod fchown fclose fcntl64 fflush fgets fopen64 fork freopen64 fseeko64 fsync"
    " ftruncate64 fwrite getaddrinfo getnameinfo ioctl kill link listen lseek64 mknod mkstemp64 mmap64"
    " msync nice open64 openat64 openlog perror poll posix_fallocate64 pwrite64 read recv recvfrom recvmsg"
    " rename select semctl semget semop send sendmsg sendto setsid setsockopt setvbuf shmat shmctl shmdt"
    " shmget shutdown sigsuspend sleep syscall tcflush tcsetattr tputs unlink usleep wait waitpid write ";

// They only compute, look, or change what is private to the process.
constexpr std::string_view kHarmless =
    " __confstr_chk __ctype_b_loc __ctype_toupper_loc __cxa_atexit __cxa_finalize __errno_location"
    " __fdelt_chk __isoc99_vsscanf __longjmp_chk __memcpy_chk __memmove_chk __memset_chk __realpath_chk"
    " __sigsetjmp __snprintf_chk __stack_chk_fail __strcat_chk __strcpy_chk __strncat_chk __strncpy_chk"
    " __vsnprintf_chk __xpg_basename _setjmp access backtrace clearerr clock_gettime confstr ctime ctime_r"
    " dlerror dlsym drand48 dup elf64_getshdr elf64_newehdr elf_begin elf_end elf_flagehdr elf_ndxscn"
    " elf_newdata elf_newscn elf_version endpwent eventfd fabs fdopen feof ferror fileno floor fpathconf"
    " free freeaddrinfo fstat64 fstatvfs64 ftell gai_strerror getcwd getegid getenv geteuid getgid"
    " getgrgid getgrnam_r getgroups gethostname getpagesize getpeername getpid getppid getpwuid_r"
    " getrlimit64 getrusage getsockname getsockopt getuid glob64 globfree64 gmtime isatty localtime"
    " lstat64 malloc mallopt memchr memcmp memcpy memmove memset mktime mprotect munmap nl_langinfo"
    " open_memstream pipe pow pread64 pthread_cond_broadcast pthread_cond_init pthread_cond_wait"
    " pthread_condattr_init pthread_condattr_setpshared pthread_create pthread_exit pthread_getspecific"
    " pthread_join pthread_kill pthread_mutex_consistent pthread_mutex_destroy pthread_mutex_init"
    " pthread_mutex_lock pthread_mutex_timedlock pthread_mutex_trylock pthread_mutex_unlock"
    " pthread_mutexattr_init pthread_mutexattr_setpshared pthread_mutexattr_setrobust"
    " pthread_mutexattr_settype pthread_self pthread_sigmask putenv sbrk sched_yield setenv setitimer"
    " setlocale setupterm sigaction sigaddset sigdelset sigemptyset sigfillset sigismember signal"
    " sigprocmask socket socketpair srand48 stat64 strcasecmp strchr strcmp strcpy strcspn strerror"
    " strftime strlen strncasecmp strncat strncmp strncpy strnlen strrchr strstr strtod strtok_r strtol"
    " strtoll strtoul strtoull sysconf tcgetattr tigetflag tigetnum tigetstr time times tparm ttyname"
    " ttyname_r umask ";

}  // namespace

Reach reach_of(std::string_view import) {
  const std::string word = " " + std::string(import) + " ";
  if (kBarriers.find(word) != std::string_view::npos) return Reach::barrier;
  return kHarmless.find(word) != std::string_view::npos ? Reach::harmless : Reach::unknown;
}

}  // namespace larch::gtm
