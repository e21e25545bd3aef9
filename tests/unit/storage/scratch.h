#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "storage/files/file.h"

namespace larch::storage {

// A temporary folder that goes with the test.
class Scratch {
 public:
  Scratch() {
    std::string pattern = std::filesystem::temp_directory_path() / "larch-test-XXXXXX";
    path_ = ::mkdtemp(pattern.data());
  }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() { std::filesystem::remove_all(path_); }

  const Path& path() const { return path_; }
  Path operator/(const Path& name) const { return path_ / name; }

 private:
  Path path_;
};

// A folder that a death test's child shares. The child is a fresh process, since RocksDB's threads
// don't survive a fork.
class DeathScratch {
 public:
  DeathScratch() {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    if (std::getenv(kVariable) == nullptr) ::setenv(kVariable, own_.emplace().path().c_str(), 1);
    path_ = std::getenv(kVariable);
  }
  ~DeathScratch() { ::unsetenv(kVariable); }

  Path operator/(const Path& name) const { return path_ / name; }

 private:
  static constexpr const char* kVariable = "LARCH_DEATH_TEST_FOLDER";
  std::optional<Scratch> own_;
  Path path_;
};

inline void flip_byte(const Path& path, uint64_t offset) {
  const File file(path, O_RDWR);
  file.write(offset, std::string(1, static_cast<char>(~file.read(offset, 1).at(0))));
}

// Those at any depth, in order.
inline std::vector<Path> files_ending(const Path& folder, std::string_view extension) {
  std::vector<Path> found;
  for (const auto& file : std::filesystem::recursive_directory_iterator(folder)) {
    if (file.path().extension() == extension) found.push_back(file);
  }
  std::sort(found.begin(), found.end());
  return found;
}

}  // namespace larch::storage
