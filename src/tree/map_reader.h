#pragma once

#include <map>

#include "tree/reader.h"

namespace larch {

// Reads a sorted map, which must not change while a cursor is open.
class MapReader : public Reader {
 public:
  using Map = std::map<std::string, std::string, std::less<>>;

  explicit MapReader(const Map& map) : map_(map) {}
  std::optional<std::string> get(std::string_view key) override;
  std::unique_ptr<Cursor> cursor(Span span) override;

 private:
  const Map& map_;
};

}  // namespace larch
