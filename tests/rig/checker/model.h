#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "../text.h"

namespace rig {

using Path = std::vector<int>;
Path parse_path(const std::string& text);
bool covers(const Path& ancestor, const Path& path);

// What a cell should do: a map in collation order, whose changes can be taken back.
class Model {
 public:
  // Carries out a call's text. Returns the status and the answer that the call should get, with a space
  // between.
  std::string run(const std::string& text);

  size_t mark() const { return undo_.size(); }
  void undo_to(size_t mark);
  uint64_t hash() const { return hash_; }

 private:
  using Value = std::optional<std::string>;

  Value get(const Path& path) const;
  bool has_children(const Path& path) const;
  bool holds(const Words& condition) const;
  std::string order(Path path, bool back) const;
  std::string query(const Path& path, bool back) const;
  std::string list(const Path& root, bool back, bool children, size_t limit) const;
  std::vector<std::pair<Path, std::string>> subtree(const Path& root) const;
  std::string update(const Words& words);
  std::string atomic(const Words& steps);
  void put(const Path& path, Value value);
  Value exchange(const Path& path, Value value);

  std::map<Path, std::string> nodes_;
  std::vector<std::pair<Path, Value>> undo_;
  uint64_t hash_ = 0;
};

}  // namespace rig
