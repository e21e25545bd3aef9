#include "base/file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <system_error>

namespace larch {

std::string read_file(const std::filesystem::path& file) {
  const std::ifstream input(file, std::ios::binary);
  if (!input || std::filesystem::is_directory(file)) {
    throw std::system_error(input ? EISDIR : errno, std::generic_category(), "can't read " + file.string());
  }
  std::ostringstream text;
  text << input.rdbuf();
  return text.str();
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

}  // namespace larch
