#include "gtm/library/guards/replaced_directories.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <set>

#include "gtm/library/engine/signals.h"
#include "gtm/library/guards/gld_format.h"
#include "gtm/setup/settings.h"

namespace larch::gtm {
namespace {

decltype(&::pread) plain_pread = nullptr;

gld::FileName remote_file(std::string_view path) {
  gld::FileName name{};
  name.size = fmt::format_to(name.letters.data(), "0:{}", path) - name.letters.data();
  return name;
}

// Before 0.7.0, gtm-env wrote the name that a site's own directory has, whatever the cluster.
void spoil_if_it_names_no_cluster(int descriptor, std::span<char> bytes) {
  const std::string_view text(bytes.data(), bytes.size());
  if (text.find(kMadeName) != std::string_view::npos) return;
  std::error_code unknown;
  const auto path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), unknown);
  if (path.filename() != kDirectoryFile) return;
  const gld::FileName any = remote_file(kAnyCluster);
  const gld::FileName none = remote_file(fmt::format("{}unknown{}", kMadeName, kAnyCluster));
  const std::string_view sought(reinterpret_cast<const char*>(&any), sizeof any.size + any.size);
  const size_t at = text.find(sought);
  if (at != std::string_view::npos && text.size() - at >= sizeof none)
    std::memcpy(&bytes[at], &none, sizeof none);
}

// A mapping is no descriptor for the engine to close.
ssize_t read_directory(int descriptor, void* buffer, size_t size, off_t offset) {
  const ssize_t count = plain_pread(descriptor, buffer, size, offset);
  const std::span bytes = gld::body_of(buffer, count, offset);
  if (bytes.empty()) return count;
  const SignalsPostponed postponed;
  spoil_if_it_names_no_cluster(descriptor, bytes);
  static auto& kept = *new std::set<std::pair<dev_t, ino_t>>;
  struct stat status {};
  if (::fstat(descriptor, &status) == 0 && kept.emplace(status.st_dev, status.st_ino).second)
    (void)::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, descriptor, 0);
  return count;
}

}  // namespace

void guard_replaced_directories(const Engine& engine) {
  plain_pread = engine.redirect("pread64", read_directory);
}

}  // namespace larch::gtm
