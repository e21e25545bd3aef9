#include "gtm/setup/notices.h"

#include <sys/stat.h>
#include <syslog.h>
#include <unistd.h>

namespace larch::gtm {

void give_notice(const std::string& line) {
  if (struct stat status{}; ::fstat(STDERR_FILENO, &status) == 0 && S_ISSOCK(status.st_mode))
    return ::syslog(LOG_USER | LOG_NOTICE, "%s", line.c_str());
  const std::string whole = line + '\n';
  [[maybe_unused]] const ssize_t written = ::write(STDERR_FILENO, whole.data(), whole.size());
}

}  // namespace larch::gtm
