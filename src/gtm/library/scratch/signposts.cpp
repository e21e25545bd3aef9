#include "gtm/library/scratch/signposts.h"

#include <algorithm>

#include "tree/zwr.h"

namespace larch::gtm {
namespace {

constexpr std::string_view kMarker = "%LarchPrivate";

std::optional<std::string> value_in(PrivateNodes& nodes, std::string_view key) {
  const auto* node = nodes.find(key);
  return node != nullptr ? std::optional<std::string>(node->value()) : std::nullopt;
}

void put(PrivateNodes& nodes, std::string_view key, const std::optional<std::string>& value) {
  value ? nodes.set(key, *value) : nodes.zkill(key);
}

std::vector<std::string> keys_in(PrivateNodes& nodes, std::string_view above) {
  std::vector<std::string> keys;
  for (const auto* node = nodes.first_from(above); node != nullptr && node->key().starts_with(above);
       node = nodes.after(*node))
    keys.emplace_back(node->key());
  return keys;
}

}  // namespace

Key Signposts::marker_of(std::string_view root) { return Key{std::string(root)}.child(kMarker); }

bool Signposts::has_room_for_marker(std::string_view root) {
  constexpr size_t kMarkerBytes = kMarker.size() + 2;  // With its tag and its zero.
  return root.size() + kMarkerBytes < kMaxKeyBytes;
}

Key Signposts::named_by(std::string_view marker_value) try {
  Key key = parse_reference(marker_value);
  check_node(key.bytes);
  return key;
} catch (const Error&) {
  return {};
}

Signposts::Sight Signposts::look(Page page, absl::FunctionRef<Result(const Read&)> read) {
  for (Sight sight;;) {
    const Result found = read(page);
    sight.provenance = page.after.empty() ? found.provenance : Provenance{};
    for (const NodeView node : found.nodes) {
      if (node.key == page.root.bytes) {
        sight.sign.value = node.value;
      } else if (node.key == marker_of(page.root.bytes).bytes) {
        sight.sign.first = named_by(node.value).bytes;
      } else {
        sight.has_more = true;
      }
    }
    if (sight.has_more || !found.flag) return sight;
    page.after = found.key;
  }
}

bool Signposts::is_moved_by_set(std::string_view root, std::string_view key) {
  const auto* first = firsts_.find(root);
  return (first == nullptr || key < first->value()) && touched_.find(root) == nullptr;
}

bool Signposts::is_moved_by_removal(std::string_view root, std::string_view key, bool with_descendants) {
  if (key == root) return sign_of(root) != Sign{};
  const auto* first = firsts_.find(root);
  return first != nullptr && (with_descendants ? first->value().starts_with(key) : first->value() == key) &&
         touched_.find(root) == nullptr;
}

void Signposts::touch(std::string_view root) {
  if (touched_.find(root) != nullptr) return;
  touches_ = touched_.empty() ? 1 : touches_ + 1;
  touched_.set(root, "");
}

Signposts::Sign Signposts::sign_of(std::string_view root) {
  Sign sign;
  const auto* node = nodes_.first_from(root);
  if (node != nullptr && node->key() == root) {
    sign.value = node->value();
    node = nodes_.after(*node);
  }
  if (node != nullptr && node->key().starts_with(root)) sign.first = node->key();
  return sign;
}

Signposts::Sign Signposts::shown_of(std::string_view root) {
  return {value_in(values_, root), value_in(firsts_, root)};
}

void Signposts::show(std::string_view root, const Sign& sign) {
  put(values_, root, sign.value);
  put(firsts_, root, sign.first);
}

std::vector<Update> Signposts::take_updates(std::optional<std::string_view> emptied_under) {
  std::vector<Update> all;
  for (const std::string& root : keys_in(touched_, emptied_under.value_or(""))) {
    const Sign to = sign_of(root);
    if (emptied_under && to != Sign{}) continue;
    const Sign from = shown_of(root);
    if (from.value != to.value) all.push_back(to.value ? Update(Set{{root}, *to.value}) : Zkill{{root}});
    if (const Key marker = marker_of(root); from.first != to.first)
      all.push_back(to.first ? Update(Set{marker, format_reference({*to.first})}) : Zkill{marker});
    touched_.zkill(root);
    show(root, to);
  }
  return all;
}

void Signposts::forget(std::string_view above) {
  for (PrivateNodes* store : stores()) store->kill(above);
}

void Signposts::adopt(std::string_view root, const Sign& sign) {
  const Sign shown = shown_of(root);
  if (sign.value != shown.value) put(nodes_, root, sign.value);
  if (sign.first != shown.first) nodes_.kill_descendants(root);
  show(root, sign);
}

Signposts::Mark Signposts::mark() {
  Mark mark;
  std::ranges::transform(stores(), mark.begin(), &PrivateNodes::mark);
  return mark;
}

void Signposts::undo_to(const Mark& mark) {
  for (size_t each = 0; each < mark.size(); ++each) stores()[each]->undo_to(mark[each]);
}

void Signposts::keep() {
  for (PrivateNodes* store : stores()) store->keep();
}

}  // namespace larch::gtm
