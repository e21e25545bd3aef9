#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "net/descriptor.h"

namespace larch::gtm {

// The folder of `larch gtm-env`, as one run of it sees it. Running programs use it meanwhile, and so do other
// users' runs, any of which may be stopped or killed. So no run waits for another: each makes things in a
// workplace of its own, and they appear under their names only when whole. Everything throws
// std::runtime_error.
class SharedFolder {
 public:
  explicit SharedFolder(std::filesystem::path folder);  // Makes it if need be.

  // Made, and empty, at the first call. It stays after a failure, for the sake of its log.
  const std::filesystem::path& workplace() const;
  void leave_workplace() const;

  // Moves a file there from the workplace, unless there is one of that name by now.
  void add(std::string_view name) const;
  // Leaves alone a file that has those contents, since GT.M knows a global directory by its inode.
  void put(std::string_view name, std::string_view contents) const;
  // What `make` returned for the same key, in this run or an earlier one. It is kept under that name.
  std::string remembered(std::string_view name, const std::string& key,
                         const std::function<std::string()>& make) const;
  // Lets all read what is there, if this user may. Returns whether it is there.
  bool keep(std::string_view name) const;

 private:
  bool take_workplace() const;
  std::optional<std::string> contents_of(std::string_view name) const;
  static bool give_access(const std::filesystem::path& path);

  std::filesystem::path folder_;
  mutable std::filesystem::path workplace_;
  mutable net::Descriptor claim_;  // A lock on the workplace, which the tools that run there inherit.
};

}  // namespace larch::gtm
