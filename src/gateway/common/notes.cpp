#include "gateway/common/notes.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>

#include "base/log.h"
#include "net/descriptor.h"

namespace larch::gateway {

bool make_note(const std::filesystem::path& note) {
  static std::atomic<bool> has_complained = false;
  ::mkdir(note.parent_path().c_str(), S_IRWXU);
  if (net::Descriptor(::open(note.c_str(), O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR))) return true;
  const std::string cause = std::generic_category().message(errno);
  if (!has_complained.exchange(true))
    log::warning("can't make a note in {}: {}", note.parent_path().string(), cause);
  return false;
}

}  // namespace larch::gateway
