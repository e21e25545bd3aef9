#include "job_file.h"

#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

static int has_number(const char* text, unsigned long wanted) {
  for (char* end = NULL;; text = end) {
    const unsigned long number = strtoul(text, &end, 10);
    if (end == text || number == wanted) return end != text;
  }
}

// True unless the socket's mode shows otherwise.
static int may_use_agent(pid_t process, const char* agent) {
  struct stat socket;
  if (process == 0 || agent == NULL || stat(agent, &socket) != 0 || (socket.st_mode & S_IWOTH) != 0) return 1;
  char path[32];
  struct stat folder;
  (void)snprintf(path, sizeof path, "/proc/%d/status", process);
  // That belongs to root if its process has asked for privacy.
  if (stat(path, &folder) == 0 && folder.st_uid != 0 && folder.st_uid == geteuid()) return 1;
  FILE* status = getxattr(agent, "system.posix_acl_access", NULL, 0) > 0 ? NULL : fopen(path, "re");
  if (status == NULL) return 1;
  int may = 0;
  char* line = NULL;
  for (size_t room = 0; !may && getline(&line, &room, status) > 0;) {
    const char* numbers = line + strcspn(line, "\t");
    if (strncmp(line, "Uid:", 4) == 0) may = has_number(numbers, 0) || has_number(numbers, socket.st_uid);
    if (strncmp(line, "Gid:", 4) == 0 || strncmp(line, "Groups:", 7) == 0)
      may = (socket.st_mode & S_IWGRP) != 0 && has_number(numbers, socket.st_gid);
  }
  free(line);
  (void)fclose(status);
  return may;
}

struct Jobs {
  int count;
  pid_t holder;  // Of any one.
};

// Only the kernel's list of all locks shows what lies under a stranger's. It is slow to read.
static struct Jobs listed_jobs(int file, off_t first, off_t last, const char* agent) {
  struct Jobs found = {0, -1};
  struct stat status;
  FILE* locks = fstat(file, &status) == 0 ? fopen("/proc/locks", "re") : NULL;
  if (locks == NULL) return found;
  for (char line[160]; fgets(line, sizeof line, locks) != NULL;) {
    pid_t holder = 0;
    ino_t inode = 0;
    off_t begin = 0;
    off_t end = 0;
    // NOLINTNEXTLINE(cert-err34-c): the kernel's numbers fit.
    if (sscanf(line, "%*s POSIX %*s READ %d %*x:%*x:%lu %ld %ld", &holder, &inode, &begin, &end) == 4 &&
        inode == status.st_ino && begin == end && begin >= first && end <= last &&
        may_use_agent(holder, agent))
      found = (struct Jobs){found.count + 1, holder};
  }
  (void)fclose(locks);
  return found;
}

// The kernel names any one lock in a range, so each splits its range in two. False at a stranger's.
// NOLINTNEXTLINE(misc-no-recursion): numbers are random, so it is shallow.
static int add_jobs(int file, off_t first, off_t last, const char* agent, struct Jobs* found) {
  while (first <= last) {
    // Unlike F_GETLK, this sees the process's own lock too.
    struct flock lock = {
        .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = first, .l_len = last - first + 1};
    if (fcntl(file, F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return 1;
    if (lock.l_len != 1 || lock.l_pid < 0 || !may_use_agent(lock.l_pid, agent)) return 0;
    *found = (struct Jobs){found->count + 1, lock.l_pid};
    if (!add_jobs(file, first, lock.l_start - 1, agent, found)) return 0;
    first = lock.l_start + 1;
  }
  return 1;
}

static struct Jobs jobs_in(int file, off_t first, off_t last, const char* agent) {
  struct Jobs found = {0, -1};
  return add_jobs(file, first, last, agent, &found) ? found : listed_jobs(file, first, last, agent);
}

pid_t holder_of_job(int file, off_t job, const char* agent) { return jobs_in(file, job, job, agent).holder; }

int count_of_jobs(int file, off_t first, off_t last, const char* agent) {
  return jobs_in(file, first, last, agent).count;
}
