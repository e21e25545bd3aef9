#pragma once

#include <map>
#include <vector>

#include "journals/database.h"
#include "storage/files/file.h"

namespace larch::journals {

// The trees of blocks in a site's database file. They hold together only while no process has it open.
// Calls throw std::runtime_error.
class Blocks {
 public:
  explicit Blocks(const std::string& path);

  const std::string& path() const { return path_; }
  struct Global {
    uint64_t root = 0;
    bool has_own_collation = false;
  };
  std::map<std::string, Global> globals() const;  // All that the file has ever had, by name.

  // The nodes of one tree, in order.
  class Cursor {
   public:
    Cursor(const Blocks& blocks, uint64_t root) : blocks_(blocks) { enter(root); }

    bool next();
    const std::string& key() const { return key_; }
    // None for a long one, which lies in pieces.
    std::optional<std::string_view> value() const;

   private:
    friend Blocks;
    struct Block {
      std::string bytes;
      size_t next_record = 0;
    };

    void enter(uint64_t number);
    uint64_t pointer_in(std::string_view value) const;

    const Blocks& blocks_;
    std::vector<Block> path_;  // From the root.
    std::string key_;
    std::string value_;
  };

 private:
  void require(bool holds) const;

  const std::string path_;
  const std::optional<Database> header_ = Database::at(path_);
  const storage::File file_;
};

}  // namespace larch::journals
