#include "gtm/setup/libraries.h"

#include <fmt/core.h>
#include <sys/statvfs.h>

#include "base/file.h"
#include "base/release.h"
#include "gtm/setup/build_id.h"

namespace larch::gtm {
namespace fs = std::filesystem;
namespace {

fs::path folder_of_programs() { return fs::read_symlink("/proc/self/exe").parent_path(); }

bool is_build_tree() { return fs::exists(folder_of_programs() / "CMakeCache.txt"); }

bool forbids_programs(const fs::path& folder) {
  struct statvfs mount {};
  return ::statvfs(folder.c_str(), &mount) == 0 && (mount.f_flag & ST_NOEXEC) != 0;
}

}  // namespace

fs::path find_library(std::string_view name) {
  const fs::path programs = folder_of_programs();
  const fs::path installed = programs.parent_path() / "lib/larch" / name;
  fs::path library = fs::exists(programs / name) ? programs / name : installed;
  if (!fs::exists(library))
    throw std::runtime_error(fmt::format("can't find {}: install Larch's whole package", library.string()));
  if (library.string().find_first_of(" :") != std::string::npos)
    throw std::runtime_error(
        fmt::format("LD_PRELOAD can't name {}, for its space or colon", library.string()));
  return library;
}

std::string name_for_this_build(std::string_view name) {
  if (is_build_tree()) return std::string(name);
  return fmt::format("{}-{:.8}-{}", this_release(), build_id_of(find_library(kLibrary)), name);
}

fs::path keep_library(const SharedFolder& shared, const fs::path& folder) {
  if (is_build_tree()) return find_library(kLibrary);
  if (forbids_programs(folder)) {
    fmt::print(stderr, "larch: {} is mounted noexec, so M programs must restart when Larch is upgraded\n",
               folder.string());
    return find_library(kLibrary);
  }
  const std::string name = name_for_this_build(kLibrary);
  shared.put(name, read_file(find_library(kLibrary)));
  return folder / name;
}

}  // namespace larch::gtm
