#pragma once

#include <map>
#include <string>

#include "tree/reader.h"

namespace larch::storage {

// Where nodes have been killed while the disk was short. They are compacted in slices, so that freeing them
// takes little room however much they hold and however widely they are spread.
class DeletedSpans {
 public:
  void add(const Span& span);
  void add(const DeletedSpans& others);
  bool empty() const { return ends_.empty(); }

  // These need one. A slice includes its last key.
  const std::string& first_key() const { return ends_.begin()->first; }
  Span first_slice(const std::string& last_at_most) const;
  void drop_through(const std::string& last);

 private:
  std::string end_of_those_through(const std::string& last) const;

  std::map<std::string, std::string> ends_;  // By their starts.
};

}  // namespace larch::storage
