#pragma once

#include <vector>

#include "tree/reader.h"

namespace larch::server {

// Reads a tree, and notes every key that was looked at or found absent. A cache that holds those can answer
// the same reads.
class Footprint final : public Reader {
 public:
  explicit Footprint(Reader& tree) : tree_(tree) {}

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;

  std::vector<Span> take();  // United.

 private:
  Reader& tree_;
  std::vector<Span> spans_;
};

}  // namespace larch::server
