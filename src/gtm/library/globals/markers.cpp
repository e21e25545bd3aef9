#include "gtm/library/globals/markers.h"

#include "tree/zwr.h"

namespace larch::gtm {

using markers::marker_of;
using markers::out_of_reach;

std::string_view Markers::root_of(std::string_view key) {
  std::string_view last;
  for (const std::string_view root : markers::roots_of(key)) {
    if (process_.is_own_root(root)) continue;
    if (root.find(std::string_view("\0\1\0", 3)) != std::string_view::npos) break;  // An empty subscript.
    if (read(last)) break;
    last = root;
  }
  return last;
}

std::optional<std::string> Markers::read(std::string_view root) try {
  if (root.empty()) return std::nullopt;
  const Get get{marker_of(root)};
  // The agent's rights may begin below the root.
  if (process_.foresees_refusal(Read(get))) return std::nullopt;
  return get_(get).value;
} catch (const Error& error) {
  if (error.status() != Status::denied) throw;
  return std::nullopt;  // They have just changed.
}

void Markers::check(std::string_view root) {
  if (read(root)) throw out_of_reach(root);
}

void Markers::check_above(std::string_view node) {
  const std::string_view root = root_of(node);
  if (!root.empty() && root != node && marker_of(root).bytes != node) check(root);
}

Key Markers::first_hidden(std::string_view root, std::string_view value) {
  Key first;
  try {
    first = parse_reference(value);
    check_node(first.bytes);
  } catch (const Error&) {
    throw out_of_reach(root);
  }
  // A marker that was copied names a node of its source.
  if (first.bytes == root || !first.bytes.starts_with(root)) throw out_of_reach(root);
  return first;
}

}  // namespace larch::gtm
