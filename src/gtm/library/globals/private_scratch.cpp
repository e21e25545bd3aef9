#include "gtm/library/globals/private_scratch.h"

#include <unistd.h>

#include <charconv>
#include <cstdlib>

#include "gtm/setup/installation.h"

namespace larch::gtm {

namespace fs = std::filesystem;

// Whatever fails here, such as for want of permission, is left for a later process.
void sweep_private_scratch(const Settings& settings, const JobNumbers& numbers) {
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(settings.folder / kPrivateFolder, ignored)) {
    const fs::path& file = entry.path();
    const std::string name = file.filename();
    pid_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (!JobNumbers::includes(number) || numbers.is_held_here(number) || ::access(file.c_str(), W_OK) != 0)
      continue;
    const fs::path gtm = std::getenv("gtm_dist");  // NOLINT(concurrency-mt-unsafe)
    // MUPIP would split a path at its spaces.
    run_program({gtm / "mupip", "rundown", "-override", "-file", name}, {{"gtm_dist", gtm}},
                file.parent_path(), "/dev/null", "/dev/null");
    fs::remove(file, ignored);
  }
}

}  // namespace larch::gtm
