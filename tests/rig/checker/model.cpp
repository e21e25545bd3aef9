#include "model.h"

#include <algorithm>
#include <climits>
#include <stdexcept>
#include <utility>

namespace rig {
namespace {

std::string text_of(const Path& path) {
  std::string text;
  for (const int subscript : path) text += "/" + std::to_string(subscript);
  return text.empty() ? "/" : text;
}

Path child(Path path, int subscript) {
  path.push_back(subscript);
  return path;
}

uint64_t hash_of(const Path& path, const std::string& value) {
  return std::hash<std::string>()(text_of(path) + "=" + value);
}

std::string with_piece(std::string text, const std::string& piece, int position) {
  while (std::count(text.begin(), text.end(), '^') < position - 1) text += '^';
  size_t begin = 0;
  while (--position > 0) begin = text.find('^', begin) + 1;
  return text.replace(begin, std::min(text.find('^', begin), text.size()) - begin, piece);
}

std::string with_extract(std::string text, const std::string& part, size_t position) {
  if (text.size() < position) text.resize(position, '_');
  return text.replace(position - 1, 1, part);
}

}  // namespace

Path parse_path(const std::string& text) {
  Path path;
  for (const std::string& subscript : split(text, '/')) path.push_back(std::stoi(subscript));
  return path;
}

bool covers(const Path& ancestor, const Path& path) {
  return ancestor.size() <= path.size() && std::equal(ancestor.begin(), ancestor.end(), path.begin());
}

Model::Value Model::get(const Path& path) const {
  const auto node = nodes_.find(path);
  return node == nodes_.end() ? Value() : node->second;
}

bool Model::has_children(const Path& path) const {
  const auto next = nodes_.upper_bound(path);
  return next != nodes_.end() && covers(path, next->first);
}

bool Model::holds(const Words& condition) const {
  const Path path = parse_path(condition.at(1));
  const std::string& test = condition.at(2);
  if (test == "equals") return get(path) == condition.at(3);
  if (test == "has_value" || test == "no_value") return get(path).has_value() == (test == "has_value");
  return (get(path) || has_children(path)) == (test == "exists");
}

std::string Model::order(Path path, bool back) const {
  const int start = path.back();
  path.pop_back();
  auto node = nodes_.lower_bound(child(path, !back ? start + 1 : start == 0 ? INT_MAX : start));
  if (node == (back ? nodes_.begin() : nodes_.end())) return "";
  if (back) --node;
  if (!covers(path, node->first) || node->first == path) return "";
  return text_of(child(path, node->first[path.size()]));
}

std::string Model::query(const Path& path, bool back) const {
  auto node = back ? nodes_.lower_bound(path) : nodes_.upper_bound(path);
  if (node == (back ? nodes_.begin() : nodes_.end())) return "";
  if (back) --node;
  return text_of(node->first) + "=" + node->second;
}

std::vector<std::pair<Path, std::string>> Model::subtree(const Path& root) const {
  return {nodes_.lower_bound(root), nodes_.lower_bound(child(root, INT_MAX))};
}

std::string Model::list(const Path& root, bool back, bool children, size_t limit) const {
  Words items;
  int last_child = 0;
  for (const auto& [path, value] : subtree(root)) {
    if (children && (path == root || std::exchange(last_child, path[root.size()]) == path[root.size()]))
      continue;
    const bool deeper = children && path.size() > root.size() + 1;
    items.push_back(deeper ? text_of(child(root, last_child)) : text_of(path) + "=" + value);
  }
  if (back) std::reverse(items.begin(), items.end());
  std::string listing;
  for (size_t i = 0; i < std::min(limit, items.size()); ++i) listing += items[i] + ",";
  return abridged(listing);
}

std::string Model::update(const Words& words) {
  const std::string& verb = words[0];
  const Path path = parse_path(words.at(1));
  const std::string old = get(path).value_or("");
  if (verb == "incr") {
    const std::string sum = std::to_string(std::strtoll(old.c_str(), nullptr, 10) + std::stoll(words.at(2)));
    put(path, sum);
    return sum + ",";
  }
  if (verb == "set") {
    put(path, words.at(2));
  } else if (verb == "piece") {
    put(path, with_piece(old, words.at(2), std::stoi(words.at(3))));
  } else if (verb == "extract") {
    put(path, with_extract(old, words.at(2), std::stoul(words.at(3))));
  } else if (verb == "fill") {
    for (int n = std::stoi(words.at(3)); n > 0; --n) put(child(path, n), words[2]);
  } else if (verb == "zkill") {
    put(path, {});
  } else if (verb == "kill") {
    for (const auto& node : subtree(path)) put(node.first, {});
  } else if (verb == "merge") {
    const Path source = parse_path(words.at(2));
    for (const auto& [from, value] : subtree(source)) {
      Path to = path;
      to.insert(to.end(), from.begin() + static_cast<ptrdiff_t>(source.size()), from.end());
      put(to, value);
    }
  } else {
    throw std::runtime_error("no such call: " + verb);
  }
  return "";
}

std::string Model::atomic(const Words& steps) {
  const size_t before = mark();
  std::string sums;
  for (size_t i = 1; i < steps.size(); ++i) {
    const Words words = split(steps[i]);
    if (words.at(0) == "overflow") {
      undo_to(before);
      return "limit ";
    }
    if (words[0] != "if") {
      sums += update(words);
    } else if (!holds(words)) {
      return "condition_failed ";
    }
  }
  return "ok " + sums;
}

std::string Model::run(const std::string& text) {
  if (text.starts_with("atomic")) return atomic(split(text, ';'));
  const Words words = split(text);
  const std::string& verb = words.at(0);
  const Path path = parse_path(words.at(1));
  if (verb == "get") return get(path) ? "ok =" + *get(path) : "ok ";
  if (verb == "data") return "ok " + std::to_string((get(path) ? 1 : 0) + (has_children(path) ? 10 : 0));
  if (verb == "order") return "ok " + order(path, words.at(2) == "back");
  if (verb == "query") return "ok " + query(path, words.at(2) == "back");
  if (verb == "next") {
    const std::string found = query(path, words.at(2) == "back");
    return "ok " + found.substr(0, found.find('='));
  }
  if (verb != "page" && verb != "walk") return "ok " + update(words);
  return "ok " + list(path, words.at(2) == "back", words.at(3) == "children",
                      verb == "page" ? std::stoul(words.at(4)) : SIZE_MAX);
}

Model::Value Model::exchange(const Path& path, Value value) {
  Value old = get(path);
  if (old) hash_ ^= hash_of(path, *old);
  if (value) {
    hash_ ^= hash_of(path, *value);
    nodes_[path] = std::move(*value);
  } else {
    nodes_.erase(path);
  }
  return old;
}

void Model::put(const Path& path, Value value) { undo_.emplace_back(path, exchange(path, std::move(value))); }

void Model::undo_to(size_t mark) {
  for (; undo_.size() > mark; undo_.pop_back()) exchange(undo_.back().first, std::move(undo_.back().second));
}

}  // namespace rig
