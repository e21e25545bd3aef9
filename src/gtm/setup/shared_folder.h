#pragma once

#include <filesystem>
#include <string_view>

#include "net/descriptor.h"

namespace larch::gtm {

// The folder of `larch gtm-env`, as one run of it sees it. Running programs use it meanwhile, and so do other
// users' runs, any of which may be stopped or killed. So no run waits for another: each makes things in a
// workplace of its own, and they appear under their names only when whole. Everything throws
// std::runtime_error.
class SharedFolder {
 public:
  // Those who may write to the folder are its users. Only they get at the data in it.
  enum class Access { all_read, users_write };

  explicit SharedFolder(std::filesystem::path folder);  // Makes it if need be, and an empty workplace in it.

  const std::filesystem::path& workplace() const { return workplace_; }

  // Moves a file or a folder there from the workplace, unless there is one of that name by now.
  void add(std::string_view name, Access access) const;
  // Moves a file there, unless it is there as it should be. GT.M knows a global directory by its inode.
  void replace(std::string_view name) const;
  // Gives what is there the right access, if this user may. Returns whether it is there.
  bool keep(std::string_view name, Access access) const;

 private:
  bool take_workplace();
  bool give_access(const std::filesystem::path& path, Access access) const;

  std::filesystem::path folder_;
  std::filesystem::path workplace_;
  net::Descriptor claim_;  // A lock on the workplace, which the tools that run there inherit.
};

}  // namespace larch::gtm
