#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "tree/operations.h"

namespace larch {

// Moves over the keys of one span as they were at one instant. Each move says whether it found a key.
// After one that didn't, only a seek may follow. key() and value() last until the next move.
class Cursor {
 public:
  virtual ~Cursor() = default;
  virtual bool seek(std::string_view position) = 0;         // To the first key at or after the position.
  virtual bool seek_before(std::string_view position) = 0;  // To the last key before the position.
  virtual bool next() = 0;
  virtual bool previous() = 0;
  virtual std::string_view key() const = 0;
  virtual std::string_view value() const = 0;
};

// Ordered keys and values: the store, a view of it, pending changes over it, or a cache.
class Reader {
 public:
  virtual ~Reader() = default;
  virtual std::optional<std::string> get(std::string_view key) = 0;
  virtual std::unique_ptr<Cursor> cursor(Span span) = 0;
};

// Answers a read that has passed check(), with one get or one cursor over the narrowest span that will do.
// It looks no further than the answer needs, so that a cache can tell whether it holds enough.
Result evaluate(Reader& reader, const Read& read);
Span reach_of(const Read& read);  // That span.

}  // namespace larch
