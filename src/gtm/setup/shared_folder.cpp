#include "gtm/setup/shared_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <system_error>

#include "base/file.h"

namespace larch::gtm {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail(std::string_view verb, const fs::path& path) {
  throw std::system_error(errno, std::generic_category(), fmt::format("can't {} {}", verb, path.string()));
}

net::Descriptor open_entry(const fs::path& path) {
  return net::Descriptor(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
}

// Some file systems take no flags, and some have no links either.
bool rename_unless_taken(const fs::path& from, const fs::path& to) {
  if (::renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0 || errno == EEXIST)
    return true;
  if (::link(from.c_str(), to.c_str()) == 0 || errno == EEXIST) return true;
  return fs::exists(to) || ::rename(from.c_str(), to.c_str()) == 0;
}

}  // namespace

SharedFolder::SharedFolder(fs::path folder) : folder_(std::move(folder)) { fs::create_directories(folder_); }

const fs::path& SharedFolder::workplace() const {
  if (claim_) return workplace_;
  workplace_ = folder_ / "larch.setup";
  for (int number = 1; !take_workplace(); ++number)
    workplace_ = folder_ / fmt::format("larch.setup.{}", number);
  for (const fs::directory_entry& left : fs::directory_iterator(workplace_)) fs::remove_all(left);
  return workplace_;
}

void SharedFolder::leave_workplace() const {
  if (claim_) fs::remove_all(workplace_);
  claim_ = {};
}

// One that a killed run left behind is used again, but only by its owner.
bool SharedFolder::take_workplace() const {
  if (::mkdir(workplace_.c_str(), S_IRWXU) != 0 && errno != EEXIST) fail("write to", folder_);
  claim_ = open_entry(workplace_);
  if (!claim_ && errno != EACCES && errno != ENOENT && errno != ELOOP) fail("open", workplace_);
  struct stat status {};
  if (!claim_ || ::fstat(claim_.get(), &status) != 0 || status.st_uid != ::geteuid()) return false;
  if (::flock(claim_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) fail("lock", workplace_);
    return false;
  }
  // Its last user may have removed it meanwhile.
  struct stat named {};
  return ::lstat(workplace_.c_str(), &named) == 0 && named.st_ino == status.st_ino && S_ISDIR(named.st_mode);
}

bool SharedFolder::give_access(const fs::path& path) {
  const net::Descriptor entry = open_entry(path);
  return entry && ::fchmod(entry.get(), 0644) == 0;
}

void SharedFolder::add(std::string_view name) const {
  const fs::path draft = workplace_ / name;
  const fs::path path = folder_ / name;
  // A name that outlasted its contents in a crash would be kept for good.
  if (!give_access(draft) || ::fsync(open_entry(draft).get()) != 0) fail("write", draft);
  if (!rename_unless_taken(draft, path)) fail("write", path);
}

std::optional<std::string> SharedFolder::contents_of(std::string_view name) const {
  const fs::path path = folder_ / name;
  if (!fs::is_regular_file(fs::symlink_status(path)) || !open_entry(path)) return std::nullopt;
  return read_file(path);
}

void SharedFolder::put(std::string_view name, std::string_view contents) const {
  if (contents_of(name) == contents && keep(name)) return;
  replace_file(workplace() / name, contents);
  if (!give_access(workplace() / name)) fail("write", workplace() / name);
  fs::rename(workplace() / name, folder_ / name);
}

std::string SharedFolder::remembered(std::string_view name, const std::string& key,
                                     const std::function<std::string()>& make) const {
  const std::string heading = key + '\0';
  if (const auto kept = contents_of(name); kept && kept->starts_with(heading))
    return kept->substr(heading.size());
  std::string made = make();
  put(name, heading + made);
  return made;
}

bool SharedFolder::keep(std::string_view name) const {
  const fs::path path = folder_ / name;
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0) return false;
  // A link, of either kind, may lead to a file that is none of Larch's business.
  if (S_ISREG(status.st_mode) && status.st_nlink == 1) give_access(path);
  return true;
}

}  // namespace larch::gtm
