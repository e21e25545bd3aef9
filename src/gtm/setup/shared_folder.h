#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "net/descriptor.h"

namespace larch::gtm {

// The folder of `larch gtm-env`, as one run of it sees it. Running programs use it meanwhile, and so do other
// users' runs, any of which may be stopped or killed. So no run waits for another: each makes things in a
// workplace of its own, and they appear under their names only when whole. Everything throws
// std::runtime_error.
//
// Invariant: a run uses only what nobody but its user, the folder's owner and root can have written. Where
// another user's file has the name that it needs, it keeps its own in a subfolder.
class SharedFolder {
 public:
  explicit SharedFolder(std::filesystem::path folder);  // Makes it if need be.

  // Made, and empty, at the first call. It stays after a failure, for the sake of its log.
  const std::filesystem::path& workplace() const;
  void leave_workplace() const;

  // Moves a file there from the workplace, unless there is one of that name by now.
  void add(std::string_view name) const;
  // Gives the path of a file with that name and those contents. It leaves alone one that is there, since GT.M
  // knows a global directory by its inode.
  std::filesystem::path put(std::string_view name, std::string_view contents) const;
  // Gives a folder that has those files, and to which no other user can add any. A later one is never older.
  using Files = std::vector<std::pair<std::string_view, std::string>>;
  std::filesystem::path put_together(std::string_view subfolder, const Files& files) const;
  // What `make` returned for the same key, in this run or an earlier one. It is kept under that name.
  std::string remembered(std::string_view name, const std::string& key,
                         const std::function<std::string()>& make) const;
  // Lets all read what is there, if this user may. Returns whether it is there.
  bool keep(std::string_view name) const;

 private:
  bool take_workplace() const;
  bool is_trusted(const std::filesystem::path& path, std::filesystem::file_type type) const;
  std::optional<std::string> contents_of(const std::filesystem::path& path) const;
  std::filesystem::path own_subfolder(std::string_view name) const;  // Makes it if need be.
  std::vector<std::filesystem::path> trusted_subfolders(std::string_view name) const;
  std::vector<std::filesystem::path> places_of(std::string_view name) const;
  std::filesystem::path draft_of(std::string_view name, std::string_view contents) const;
  static bool give_access(const std::filesystem::path& path);

  std::filesystem::path folder_;
  uid_t owner_ = 0;
  bool is_closed_ = true;  // To the writes of all but its owner.
  mutable std::filesystem::path workplace_;
  mutable net::Descriptor claim_;  // A lock on the workplace, which the tools that run there inherit.
};

}  // namespace larch::gtm
