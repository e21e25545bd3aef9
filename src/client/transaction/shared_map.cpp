#include "client/transaction/shared_map.h"

#include <algorithm>
#include <iterator>

#include "base/check.h"

namespace larch::client {
namespace {

constexpr size_t kMostEntries = 32;

auto at(auto& list, size_t place) { return list.begin() + static_cast<ptrdiff_t>(place); }

template <class T>
std::vector<T> take_from(std::vector<T>& list, size_t first) {
  std::vector<T> taken(std::make_move_iterator(at(list, first)), std::make_move_iterator(list.end()));
  list.erase(at(list, first), list.end());
  return taken;
}

}  // namespace

SharedMap::Entry::Entry(std::string_view its_key, std::string_view its_value)
    : bytes(std::make_shared<char[]>(its_key.size() + its_value.size())),  // NOLINT(modernize-avoid-c-arrays)
      key(bytes.get(), its_key.copy(bytes.get(), its_key.size())),
      value(bytes.get() + key.size(), its_value.copy(bytes.get() + key.size(), its_value.size())) {}

const SharedMap::Entry* SharedMap::from(std::string_view position) const {
  return root_ ? root_->from(position) : nullptr;
}

const SharedMap::Entry* SharedMap::through(std::string_view position) const {
  return root_ ? root_->last(position, true) : nullptr;
}

const SharedMap::Entry* SharedMap::before(std::string_view position) const {
  return root_ ? root_->last(position, false) : nullptr;
}

void SharedMap::erase(std::string_view begin, std::string_view end) {
  if (const Entry* first = from(begin); first == nullptr || first->key >= end) return;
  unshared(root_).erase(begin, end);
  while (root_->children.size() == 1) root_ = Tree(root_->children.front());
  if (root_->size == 0) root_.reset();
}

void SharedMap::replace(std::string_view begin, std::string_view end, Entry entry) {
  erase(begin, end);
  if (!root_) root_ = std::make_shared<Node>();
  unshared(root_).insert(std::move(entry));
  if (root_->entries.size() < kMostEntries) return;
  root_ = std::make_shared<Node>(Node{.children = {root_}, .size = size(), .bytes = bytes()});
  root_->split_child(0);
}

SharedMap::Node& SharedMap::unshared(Tree& node) {
  if (node.use_count() > 1) node = std::make_shared<Node>(*node);
  return *node;
}

size_t SharedMap::Node::rank(std::string_view position, bool counts_equal) const {
  const int most = counts_equal ? 0 : -1;
  return std::ranges::partition_point(entries,
                                      [&](const Entry& each) { return each.key.compare(position) <= most; }) -
         entries.begin();
}

const SharedMap::Entry* SharedMap::Node::from(std::string_view position) const {
  const size_t place = rank(position, !children.empty());
  if (children.empty()) return place < entries.size() ? &entries[place] : nullptr;
  const Entry* found = children[place]->from(position);
  return found != nullptr || place == entries.size() ? found : children[place + 1]->from(position);
}

const SharedMap::Entry* SharedMap::Node::last(std::string_view position, bool may_equal) const {
  const size_t place = rank(position, may_equal);
  if (children.empty()) return place > 0 ? &entries[place - 1] : nullptr;
  const Entry* found = children[place]->last(position, may_equal);
  return found != nullptr || place == 0 ? found : children[place - 1]->last(position, may_equal);
}

void SharedMap::Node::insert(Entry&& entry) {
  ++size;
  bytes += entry.key.size() + entry.value.size();
  const size_t place = rank(entry.key, true);
  LARCH_CHECK(!children.empty() || place == 0 || entries[place - 1].key != entry.key);
  if (children.empty()) return void(entries.insert(at(entries, place), std::move(entry)));
  unshared(children[place]).insert(std::move(entry));
  if (children[place]->entries.size() == kMostEntries) split_child(place);
}

void SharedMap::Node::split_child(size_t place) {
  Node& low = *children[place];
  LARCH_CHECK(low.entries.size() == kMostEntries && children[place].use_count() == 1);  // No snapshot has it.
  auto high = std::make_shared<Node>(Node{.entries = take_from(low.entries, kMostEntries / 2)});
  entries.insert(at(entries, place), {high->entries.front().key, {}});
  if (!low.children.empty()) {
    high->entries.erase(high->entries.begin());
    high->children = take_from(low.children, low.entries.size() + 1);
  }
  low.count();
  high->count();
  children.insert(at(children, place + 1), std::move(high));
}

void SharedMap::Node::erase(std::string_view begin, std::string_view end) {
  const size_t first = rank(begin, !children.empty());
  const size_t last = rank(end, false);
  if (children.empty()) entries.erase(at(entries, first), at(entries, last));
  for (size_t place = last + 1; !children.empty() && place-- > first;) {
    if (place == first || place == last) {
      unshared(children[place]).erase(begin, end);
      if (children[place]->size > 0) continue;
    }
    children.erase(at(children, place));
    if (!entries.empty()) entries.erase(at(entries, std::max<size_t>(place, 1) - 1));
  }
  count();
}

void SharedMap::Node::count() {
  LARCH_CHECK(children.empty() || children.size() == entries.size() + 1);
  size = bytes = 0;
  for (const Tree& child : children) {
    size += child->size;
    bytes += child->bytes;
  }
  if (!children.empty()) return;
  size = entries.size();
  for (const Entry& entry : entries) bytes += entry.key.size() + entry.value.size();
}

}  // namespace larch::client
