#include "tree/key.h"

#include <algorithm>

#include "tree/status.h"
#include "tree/subscript.h"

namespace larch {
namespace {

size_t start_of_last(std::string_view bytes) {
  return bytes.size() < 2 ? 0 : bytes.rfind('\0', bytes.size() - 2) + 1;
}

}  // namespace

Key& Key::append(std::string_view subscript) {
  subscript::encode(subscript, bytes);
  bytes.push_back('\0');
  return *this;
}

Key& Key::append(int64_t subscript) {
  const auto bits = static_cast<uint64_t>(subscript);
  return append_integer(subscript < 0, subscript < 0 ? 0 - bits : bits);
}

// The tree would take a longer one for a string, and sort it after all the others.
Key& Key::append_integer(bool is_negative, uint64_t magnitude) {
  const auto number = Number::make(is_negative, magnitude, 0);
  if (!number) {
    throw Error(Status::limit,
                "a number in a subscript has at most 18 significant digits: round it, or give it as text");
  }
  subscript::encode(*number, bytes);
  bytes.push_back('\0');
  return *this;
}

std::string_view Key::name() const {
  std::string_view rest = bytes;
  return subscript::take(rest);
}

size_t Key::depth() const {
  const auto parts = static_cast<size_t>(std::count(bytes.begin(), bytes.end(), '\0'));
  return parts == 0 ? 0 : parts - 1;
}

std::vector<std::string> Key::subscripts() const {
  std::vector<std::string> subscripts;
  subscripts.reserve(depth());
  std::string_view rest = bytes;
  subscript::take(rest);
  while (!rest.empty()) subscripts.push_back(subscript::decode(subscript::take(rest)));
  return subscripts;
}

std::string Key::last_subscript() const {
  const size_t start = start_of_last(bytes);
  std::string_view rest = std::string_view(bytes).substr(start);
  return start == 0 ? std::string(name()) : subscript::decode(subscript::take(rest));
}

std::string_view Key::parent_bytes() const { return std::string_view(bytes).substr(0, start_of_last(bytes)); }

std::string_view Span::enclosing(size_t depth) const {
  const std::string_view root = ancestor_of(begin, depth);
  if (root.empty() || end.starts_with(root)) return root;
  const bool ends_with_subtree =
      end.size() == root.size() && end.back() == '\1' && end.starts_with(root.substr(0, root.size() - 1));
  return ends_with_subtree ? root : std::string_view();
}

}  // namespace larch
