#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tree/reader.h"

namespace larch::state {

// Where a key of the subtree `from` lies in the subtree `to`.
inline std::string moved(std::string_view key, const Key& from, const Key& to) {
  return std::string(to.bytes).append(key.substr(from.bytes.size()));
}

// The tree as it will be once these merges have been copied, however much of them has been.
// No destination overlaps another destination or a source.
class MergedReader final : public Reader {
 public:
  MergedReader(Reader& base, const std::vector<Merge>& merges) : base_(base), merges_(merges) {}

  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;

 private:
  Reader& base_;
  const std::vector<Merge>& merges_;
};

}  // namespace larch::state
