#include "bulk/inputs.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <system_error>

#include "base/random.h"

namespace larch::bulk {

std::vector<Input> inputs_of(const Options& options) {
  std::vector<Input> inputs;
  for (const std::string& path : options.files) {
    if (!inputs.emplace_back(examine(path, options.hints)).bytes &&
        std::ranges::count(options.files, path) > 1)
      throw std::runtime_error(path + " is given twice, and can be read only once");
  }
  return inputs;
}

Input examine(const std::string& path, const extract::Hints& hints) {
  struct stat file {};
  if (path != "-" && stat(path.c_str(), &file) != 0)
    throw std::system_error(errno, std::generic_category(), path);
  if (!S_ISREG(file.st_mode)) return {.path = path, .version = std::to_string(random_number())};
  // No program can put the time of the last change of status back.
  return {path, file.st_size,
          fmt::format("{} {} {}.{} {}.{} {} {}", file.st_ino, file.st_size, file.st_mtim.tv_sec,
                      file.st_mtim.tv_nsec, file.st_ctim.tv_sec, file.st_ctim.tv_nsec, hints.no_header,
                      static_cast<int>(hints.dialect.value_or(Dialect::either_extract)))};
}

}  // namespace larch::bulk
