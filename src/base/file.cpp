#include "base/file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <system_error>

namespace larch {

// Not through a stream, which would take a failed read for the end of the file.
std::string read_file(const std::filesystem::path& file) {
  const int descriptor = open(file.c_str(), O_RDONLY | O_CLOEXEC);
  std::string text;
  std::array<char, 4096> piece{};
  ssize_t count = -1;
  while (descriptor >= 0 && (count = TEMP_FAILURE_RETRY(read(descriptor, piece.data(), piece.size()))) > 0)
    text.append(piece.data(), count);
  const int error = errno;
  if (descriptor >= 0) close(descriptor);
  if (count < 0) throw std::system_error(error, std::generic_category(), "can't read " + file.string());
  return text;
}

void replace_file(const std::filesystem::path& file, std::string_view contents,
                  std::filesystem::perms permissions) {
  std::string draft = file.string() + ".XXXXXX";
  const int descriptor = mkstemp(draft.data());
  errno = descriptor >= 0 ? ENOSPC : errno;  // A short write sets none.
  const bool replaced = descriptor >= 0 && fchmod(descriptor, static_cast<mode_t>(permissions)) == 0 &&
                        write(descriptor, contents.data(), contents.size()) == std::ssize(contents) &&
                        fsync(descriptor) == 0 && rename(draft.c_str(), file.c_str()) == 0;
  const int error = errno;
  if (descriptor >= 0) close(descriptor);
  if (replaced) return;
  if (descriptor >= 0) unlink(draft.c_str());
  throw std::system_error(error, std::generic_category(), "can't write " + file.string());
}

bool write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    if (const ssize_t count = write(descriptor, bytes.data(), bytes.size()); count >= 0) {
      bytes.remove_prefix(count);
    } else if (errno == EAGAIN) {
      pollfd room{descriptor, POLLOUT};
      poll(&room, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

}  // namespace larch
