#include "gtm/library/guards/foreign_directories.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <set>

#include "gateway/common/database_names.h"
#include "gateway/common/translator.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/guards/gld_format.h"

namespace larch::gtm {
namespace {

namespace fs = std::filesystem;

decltype(&::pread) next_pread = nullptr;
const Settings* own = nullptr;

// The engine knows a directory by its inode, which a later file could get once this one is replaced. A
// mapping keeps it taken, and is no descriptor for the engine to close.
void keep_inode(int descriptor) {
  static auto& kept = *new std::set<std::pair<dev_t, ino_t>>;
  struct stat status {};
  if (::fstat(descriptor, &status) == 0 && kept.emplace(status.st_dev, status.st_ino).second)
    (void)::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, descriptor, 0);
}

void rename_files(std::span<char> bytes, const std::string& from, const std::string& to) {
  const auto field = [](const std::string& name) {
    gld::FileName text{.size = static_cast<uint16_t>(name.size())};
    name.copy(text.letters.data(), text.letters.size());
    return std::bit_cast<std::array<char, sizeof text>>(text);
  };
  const auto old = field(from);
  const std::string_view sought = std::string_view(old.data(), old.size()).substr(0, 2 + from.size());
  const std::string_view text(bytes.data(), bytes.size());
  for (size_t at = text.find(sought); at != std::string_view::npos && text.size() - at >= old.size();
       at = text.find(sought, at + old.size())) {
    std::ranges::copy(field(to), &bytes[at]);
  }
}

// Release 0.6.0 wrote these into every larch.gld, and they mean the reader's own agent and local file.
void spoil_unmarked_files(std::span<char> bytes) {
  rename_files(bytes, fmt::format("0:{}", gateway::kDefaultDatabase),
               fmt::format("0:{}", gateway::kUnmarkedDatabase));
  rename_files(bytes, fmt::format("${}", kScratchVariable),
               fmt::format("${}${}", folder_variable("another_folder"), kScratchVariable));
}

// The folder's id changes with its device's number, so the process's environment may have an older one.
void unmark_local_file(std::span<char> bytes) {
  const std::string_view text(bytes.data(), bytes.size());
  const std::string plain = fmt::format("${}", kScratchVariable);
  const size_t end = text.find(plain + '\0');
  const size_t start = text.rfind("$" + folder_variable(""), end);
  if (end != std::string_view::npos && start != std::string_view::npos)
    rename_files(bytes, std::string(text.substr(start, end - start)) + plain, plain);
}

// An id begins with the device's two numbers.
std::string_view less_device(std::string_view id) { return id.substr(id.find('_', id.find('_') + 1) + 1); }

// Only for another number. A later folder at the same path may be another cluster's.
void renumber_remote_file(std::span<char> bytes) {
  const std::string_view text(bytes.data(), bytes.size());
  const std::string before = fmt::format("${}", folder_variable(""));
  for (size_t at = text.find(before); at != std::string_view::npos; at = text.find(before, at + 1)) {
    const std::string_view rest = text.substr(at + before.size());
    const std::string id(rest.substr(0, rest.find('/')));
    const size_t mark = text.find(gateway::NameMark::of(id).text, at);
    if (mark != std::string_view::npos && less_device(id) == less_device(own->folder_id))
      std::ranges::copy(gateway::NameMark::of(own->folder_id).text, &bytes[mark]);
  }
}

ssize_t read_at(int descriptor, void* buffer, size_t size, off_t offset) {
  const ssize_t count = next_pread(descriptor, buffer, size, offset);
  const std::span bytes = gld::body_of(buffer, count, offset);
  if (bytes.empty()) return count;
  const SignalsPostponed postponed;
  keep_inode(descriptor);
  std::error_code unknown;
  const fs::path file = fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), unknown);
  // It may have been replaced since it was opened.
  if (file.filename() != kDirectoryFile && file.filename() != fmt::format("{} (deleted)", kDirectoryFile))
    return count;
  if (fs::equivalent(file.parent_path(), own->folder, unknown)) {
    unmark_local_file(bytes);
    renumber_remote_file(bytes);
  } else {
    spoil_unmarked_files(bytes);
  }
  return count;
}

}  // namespace

void guard_foreign_directories(const Engine& engine, const Settings& settings) {
  own = new Settings(settings);
  next_pread = engine.redirect("pread64", read_at);
}

}  // namespace larch::gtm
