#include "tree/reader.h"

#include "tree/subscript.h"

namespace larch {
namespace {

// In the store a seek costs about as much as this many steps, so a small subtree is cheaper to step over.
constexpr int kStepsBeforeSeek = 8;

// A cursor on the first key of a span, or in reverse the last. Null if there is none.
std::unique_ptr<Cursor> enter(Reader& reader, Span span, bool reverse) {
  if (span.empty()) return nullptr;
  const std::string edge = reverse ? span.end : span.begin;
  auto cursor = reader.cursor(std::move(span));
  if (!(reverse ? cursor->seek_before(edge) : cursor->seek(edge))) return nullptr;
  return cursor;
}

std::string end_of_subtree(std::string_view key) {
  std::string end(key);
  if (!end.empty()) end.back() = '\1';  // A cache's key may be nonsense, if the answer is to be discarded.
  return end;
}

// The child, of a parent whose key has this size, that `key` is or descends from.
std::string_view child_holding(std::string_view key, size_t parent_size) {
  return key.substr(0, key.find('\0', parent_size) + 1);
}

Span descendants(const Key& root) {
  Span span = Span::subtree(root);
  if (!root.empty()) span.begin.push_back('\0');
  return span;
}

// The subtrees of the children that come after one of them. Without one, of all the children.
Span later_children(const Key& parent, std::string_view after, bool reverse) {
  Span span = descendants(parent);
  if (after.empty()) return span;
  if (reverse) {
    span.end = after;
  } else {
    span.begin = end_of_subtree(after);
  }
  return span;
}

// The part of a subtree that comes after one of its nodes. Without one, all of it.
Span later_nodes(const Key& root, std::string_view after, bool reverse) {
  Span span = Span::subtree(root);
  if (after.empty()) return span;
  if (reverse) {
    span.end = after;
  } else {
    span.begin.assign(after).push_back('\0');
  }
  return span;
}

// An empty last subscript sorts before its siblings. Going backwards, it stands after them.
std::string starting_point(const Key& key, bool reverse) {
  const std::string_view parent = key.parent_bytes();
  const bool from_end =
      reverse && std::string_view(key.bytes).substr(parent.size()).starts_with(subscript::kEmpty);
  return from_end ? end_of_subtree(parent) : key.bytes;
}

Span reach(const Get& get) { return Span::node(get.key); }
Span reach(const Data& data) { return Span::subtree(data.key); }
Span reach(const Order& order) {
  return later_children(order.key.parent(), starting_point(order.key, order.reverse), order.reverse);
}
Span reach(const Query& query) {
  return later_nodes(Key::of(query.key.name()), starting_point(query.key, query.reverse), query.reverse);
}
Span reach(const Page& page) {
  return (page.scope == Scope::children ? later_children : later_nodes)(page.root, page.after.bytes,
                                                                        page.reverse);
}
Span reach(const Claim& /*claim*/) { return {}; }
Span reach(const Guess& guess) {
  return std::visit([](const auto& held) { return reach(held); }, guess.read);
}

Result answer(Reader& /*reader*/, const Claim& /*claim*/) { return {}; }

Result answer(Reader& reader, const Get& get) { return {.value = reader.get(get.key.bytes)}; }

Result answer(Reader& reader, const Data& data) {
  const auto cursor = enter(reader, reach(data), false);
  if (!cursor) return {.number = 0};
  if (cursor->key() != data.key.bytes) return {.number = 10};
  return {.number = cursor->next() ? 11U : 1U};
}

Result answer(Reader& reader, const Order& order) {
  const auto cursor = enter(reader, reach(order), order.reverse);
  if (!cursor) return {};
  return {.key = {std::string(child_holding(cursor->key(), order.key.parent_bytes().size()))}};
}

Result answer(Reader& reader, const Query& query) {
  const auto cursor = enter(reader, reach(query), query.reverse);
  if (!cursor) return {};
  return {.value = std::string(cursor->value()), .key = {std::string(cursor->key())}};
}

Result answer(Reader& reader, const Guess& guess) {
  return std::visit([&](const auto& held) { return answer(reader, held); }, guess.read);
}

class PageFiller {
 public:
  PageFiller(const Page& page, Cursor& cursor) : page_(page), cursor_(cursor) {}

  Result fill() && {
    if (page_.scope == Scope::subtree) {
      while (add(cursor_.key(), true) && (page_.reverse ? cursor_.previous() : cursor_.next())) continue;
    } else {
      while (page_.reverse ? take_child_backwards() : take_child()) continue;
    }
    return std::move(result_);
  }

 private:
  // With `has_value`, the cursor must be on the node. Says whether the page has room for another.
  bool add(std::string_view key, bool has_value) {
    result_.nodes.add({key, has_value, has_value && page_.values ? cursor_.value() : std::string_view()});
    if (++count_ < page_.limit && result_.nodes.packed.size() < kPageBytes) return true;
    result_.flag = true;
    result_.key.bytes = key;
    return false;
  }

  // Each adds the child whose subtree the cursor has just entered, and says whether it went on to another.
  bool take_child() {
    child_ = child_holding(cursor_.key(), page_.root.bytes.size());
    if (!add(child_, cursor_.key().size() == child_.size())) return false;
    for (int steps = 0; steps < kStepsBeforeSeek; ++steps) {
      if (!cursor_.next()) return false;
      if (!cursor_.key().starts_with(child_)) return true;
    }
    return cursor_.seek(end_of_subtree(child_));
  }
  bool take_child_backwards() {
    child_ = child_holding(cursor_.key(), page_.root.bytes.size());
    bool found = true;
    for (int steps = 0; found && cursor_.key() > child_; ++steps) {
      found = steps < kStepsBeforeSeek ? cursor_.previous() : cursor_.seek_before(child_ + '\0');
    }
    if (found && cursor_.key() == child_) return add(child_, true) && cursor_.previous();
    return add(child_, false) && found;
  }

  const Page& page_;
  Cursor& cursor_;
  Result result_;
  uint32_t count_ = 0;
  std::string child_;
};

Result answer(Reader& reader, const Page& page) {
  const auto cursor = enter(reader, reach(page), page.reverse);
  return cursor ? PageFiller(page, *cursor).fill() : Result();
}

}  // namespace

Span reach_of(const Read& read) {
  return std::visit([](const auto& held) { return reach(held); }, read);
}

Result evaluate(Reader& reader, const Read& read) {
  return std::visit([&](const auto& held) { return answer(reader, held); }, read);
}

}  // namespace larch
