#include "gtm/setup/libraries.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cstring>
#include <thread>
#include <vector>

#include "base/file.h"
#include "base/release.h"
#include "gtm/setup/build_id.h"
#include "gtm/setup/notices.h"

namespace larch::gtm {
namespace fs = std::filesystem;
namespace {

fs::path folder_of_programs() { return fs::read_symlink("/proc/self/exe").parent_path(); }

bool is_build_tree() { return fs::exists(folder_of_programs() / "CMakeCache.txt"); }

bool forbids_programs(const fs::path& folder) {
  struct statvfs mount {};
  return ::statvfs(folder.c_str(), &mount) == 0 && (mount.f_flag & ST_NOEXEC) != 0;
}

struct Library {
  std::string bytes;
  std::string build_id;
};

// Its table of sections comes last.
bool is_whole(const std::string& library) {
  Elf64_Ehdr header{};
  if (library.size() < sizeof header) return false;
  std::memcpy(&header, library.data(), sizeof header);
  return header.e_shoff + size_t{header.e_shnum} * header.e_shentsize <= library.size();
}

void start_again_if_replaced() {
  constexpr std::string_view kMark = " (deleted)";
  std::string program = fs::read_symlink("/proc/self/exe");
  if (!program.ends_with(kMark)) return;
  program.resize(program.size() - kMark.size());
  std::string words = read_file("/proc/self/cmdline");
  std::vector<char*> arguments;
  for (size_t at = 0; at < words.size(); at += std::strlen(&words[at]) + 1) arguments.push_back(&words[at]);
  arguments.push_back(nullptr);
  ::execv(program.c_str(), arguments.data());
}

// A package's files are replaced one by one, while users log in. So it is read once, when it fits this
// program.
Library await_library() {
  constexpr auto kPause = std::chrono::milliseconds(50);
  constexpr int kMostPauses = 60;
  const std::string soname = fmt::format("{}.{}", kLibrary, this_release()) + '\0';
  const fs::path path = find_library(kLibrary);
  for (int pauses = 0; pauses < kMostPauses; ++pauses) {
    if (const net::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC)); file) {
      const fs::path opened = fmt::format("/proc/self/fd/{}", file.get());
      std::string bytes = read_file(opened);
      if (is_whole(bytes) && bytes.find(soname) != std::string::npos)
        return {std::move(bytes), build_id_of(opened)};
    }
    start_again_if_replaced();
    std::this_thread::sleep_for(kPause);
  }
  throw std::runtime_error(fmt::format("can't read release {}'s library in {}: install Larch's whole package",
                                       this_release(), path.string()));
}

const Library& installed_library() {
  static const Library kInstalled = await_library();
  return kInstalled;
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
  if (is_build_tree()) return fmt::format("{}-{}", this_release(), name);
  return fmt::format("{}-{:.8}-{}", this_release(), installed_library().build_id, name);
}

fs::path keep_library(const SharedFolder& shared, const fs::path& folder) {
  if (is_build_tree()) return find_library(kLibrary);
  if (forbids_programs(folder)) {
    give_notice(fmt::format("larch: {} is mounted noexec, so M programs must restart when Larch is upgraded",
                            folder.string()));
    return find_library(kLibrary);
  }
  return shared.put(name_for_this_build(kLibrary), installed_library().bytes);
}

}  // namespace larch::gtm
