#include "state/merges/merge_marks.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"

namespace larch::state {
namespace {

using namespace std::string_view_literals;

// A mark's key is this, its merge's id and its end. Its value is its beginning.
constexpr std::string_view kMarkPrefix = "\0m"sv;
constexpr std::string_view kAfterEveryKey = "\xff";

std::string prefix_of(MarksId marks) { return fmt::format("{}{:04x}", kMarkPrefix, marks.value); }

Span starting_with(std::string_view prefix) {
  return {std::string(prefix), std::string(prefix).append(kAfterEveryKey)};
}

}  // namespace

Span all_marks() { return starting_with(kMarkPrefix); }

void add_mark(Overlay& pending, MarksId marks, Span done) {
  LARCH_CHECK(marks && !done.empty());
  const std::string prefix = prefix_of(marks);
  auto cursor = pending.cursor(starting_with(prefix));
  const auto meets = [&](const std::string& from) {
    return cursor->seek(prefix + from) && cursor->value() <= done.end;
  };
  if (meets(done.begin)) {
    const std::string first(cursor->key());
    done.begin = std::min(done.begin, std::string(cursor->value()));
    if (meets(done.end)) done.end = cursor->key().substr(prefix.size());
    cursor.reset();
    pending.clear({first, prefix + done.end});
  }
  cursor.reset();
  pending.put(prefix + done.end, std::move(done.begin));
}

void drop_marks(Overlay& pending, MarksId marks) {
  if (marks) pending.clear(starting_with(prefix_of(marks)));
}

Marks::Marks(Reader& store, MarksId marks)
    : prefix_(marks ? prefix_of(marks) : ""),
      cursor_(marks ? store.cursor(starting_with(prefix_)) : nullptr) {}

const Span* Marks::covering(std::string_view key) {
  if (!cursor_) return nullptr;
  if (key < asked_ || key >= next_.end) {
    asked_ = key;
    const bool found = cursor_->seek(prefix_ + asked_ + '\0');
    next_.begin = found ? cursor_->value() : kAfterEveryKey;
    next_.end = found ? cursor_->key().substr(prefix_.size()) : kAfterEveryKey;
  }
  return next_.begin <= key ? &next_ : nullptr;
}

Span Marks::gap_around(std::string_view key) {
  if (!cursor_) return {"", std::string(kAfterEveryKey)};
  covering(key);
  const bool follows_one = cursor_->seek_before(prefix_ + std::string(key) + '\0');
  return {follows_one ? std::string(cursor_->key().substr(prefix_.size())) : "", next_.begin};
}

}  // namespace larch::state
