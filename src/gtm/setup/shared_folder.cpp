#include "gtm/setup/shared_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <system_error>

#include "base/file.h"

namespace larch::gtm {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kOthersWrite = S_IWGRP | S_IWOTH;
constexpr std::string_view kUsersFiles = "user";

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

SharedFolder::SharedFolder(fs::path folder) : folder_(std::move(folder)) {
  fs::create_directories(folder_);
  struct stat status {};
  if (::stat(folder_.c_str(), &status) != 0) fail("open", folder_);
  owner_ = status.st_uid;
  is_closed_ = (status.st_mode & kOthersWrite) == 0;
  // Without that bit, each user can replace what another has checked. Only the owner and root can set it.
  if (!is_closed_ && (status.st_mode & S_ISVTX) == 0) ::chmod(folder_.c_str(), status.st_mode | S_ISVTX);
}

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

bool SharedFolder::is_trusted(const fs::path& path, fs::file_type type) const {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 && (status.st_mode & kOthersWrite) == 0 &&
         (status.st_uid == 0 || status.st_uid == owner_ || status.st_uid == ::geteuid()) &&
         fs::symlink_status(path).type() == type;
}

std::optional<std::string> SharedFolder::contents_of(const fs::path& path) const {
  if (!is_trusted(path, fs::file_type::regular) || !open_entry(path)) return std::nullopt;
  return read_file(path);
}

// Another user may have taken its name.
fs::path SharedFolder::own_subfolder(std::string_view name) const {
  for (int number = 0;; ++number) {
    fs::path path = folder_ / fmt::format("{}.{}.{}", name, ::geteuid(), number);
    if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) fail("write to", folder_);
    const net::Descriptor entry = open_entry(path);
    struct stat status {};
    if (entry && ::fstat(entry.get(), &status) == 0 && status.st_uid == ::geteuid() &&
        is_trusted(path, fs::file_type::directory) && ::fchmod(entry.get(), 0755) == 0)
      return path;
  }
}

std::vector<fs::path> SharedFolder::trusted_subfolders(std::string_view name) const {
  std::vector<fs::path> found;
  for (const fs::path& path :
       fs::directory_iterator(folder_, fs::directory_options::skip_permission_denied)) {
    if (path.stem().stem() == name && is_trusted(path, fs::file_type::directory)) found.push_back(path);
  }
  std::ranges::sort(found);
  return found;
}

std::vector<fs::path> SharedFolder::places_of(std::string_view name) const {
  std::vector<fs::path> places{folder_ / name};
  for (const fs::path& subfolder : trusted_subfolders(kUsersFiles)) places.push_back(subfolder / name);
  return places;
}

fs::path SharedFolder::draft_of(std::string_view name, std::string_view contents) const {
  fs::path draft = workplace() / name;
  replace_file(draft, contents);
  if (!give_access(draft)) fail("write", draft);
  return draft;
}

fs::path SharedFolder::put(std::string_view name, std::string_view contents) const {
  for (fs::path& place : places_of(name)) {
    if (contents_of(place) == contents) return place;
  }
  const fs::path draft = draft_of(name, contents);
  fs::path path = folder_ / name;
  if (!rename_unless_taken(draft, path)) fail("write", path);
  if (contents_of(path) == contents) return path;
  struct stat taken {};
  const uid_t user = ::geteuid();
  const bool may_replace = ::lstat(path.c_str(), &taken) == 0 && !S_ISDIR(taken.st_mode) &&
                           (user == 0 || user == owner_ || user == taken.st_uid);
  if (!may_replace) path = own_subfolder(kUsersFiles) / name;
  fs::rename(draft_of(name, contents), path);
  return path;
}

fs::path SharedFolder::put_together(std::string_view subfolder, const Files& files) const {
  for (const fs::path& place : is_closed_ ? std::vector{folder_} : trusted_subfolders(subfolder)) {
    const auto is_there = [&](const auto& file) { return contents_of(place / file.first) == file.second; };
    if (std::ranges::all_of(files, is_there)) return place;
  }
  fs::path place = is_closed_ ? folder_ : own_subfolder(subfolder);
  for (const auto& [name, contents] : files) fs::rename(draft_of(name, contents), place / name);
  return place;
}

std::string SharedFolder::remembered(std::string_view name, const std::string& key,
                                     const std::function<std::string()>& make) const {
  const std::string heading = key + '\0';
  for (const fs::path& place : places_of(name)) {
    if (const auto kept = contents_of(place); kept && kept->starts_with(heading))
      return kept->substr(heading.size());
  }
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
