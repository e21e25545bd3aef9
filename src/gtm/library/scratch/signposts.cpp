#include "gtm/library/scratch/signposts.h"

#include <algorithm>

#include "tree/subscript.h"

namespace larch::gtm {
namespace {

constexpr char kHasChildren = 10;
constexpr std::string_view kMarker = "%LarchPrivate";

bool is_below(const PrivateNodes::Node* node, std::string_view root) {
  return node != nullptr && node->key().size() > root.size() && node->key().starts_with(root);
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

bool Signposts::is_moved_by_set(std::string_view root, std::string_view key) {
  const auto* shown = shown_.find(root);
  return (key == root || shown == nullptr || shown->value().front() < kHasChildren) &&
         touched_.find(root) == nullptr;
}

bool Signposts::is_moved_by_removal(std::string_view root, std::string_view key, bool with_descendants) {
  if (key == root) return !sign_of(root).empty();
  if (shown_.find(root) == nullptr || touched_.find(root) != nullptr) return false;
  if (is_below(nodes_.last_before(key), root)) return false;
  const Key node{std::string(key)};
  return !is_below(nodes_.first_from((with_descendants ? Span::subtree(node) : Span::node(node)).end), root);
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
  sign.has_children = is_below(node, root);
  return sign;
}

Signposts::Sign Signposts::shown_of(std::string_view root) {
  const auto* node = shown_.find(root);
  if (node == nullptr) return {};
  Sign sign{.has_children = node->value().front() >= kHasChildren};
  if (node->value().front() % kHasChildren != 0) sign.value = node->value().substr(1);
  return sign;
}

void Signposts::show(std::string_view root, const Sign& sign) {
  if (sign.empty()) return shown_.zkill(root);
  const auto data = static_cast<char>((sign.has_children ? kHasChildren : 0) + (sign.value ? 1 : 0));
  shown_.set(root, data + sign.value.value_or(""));
}

// Only what differs is written, so as to bring back nothing that another process is just killing.
std::vector<Update> Signposts::updates(std::string_view root, const Sign& from, const Sign& to) {
  const Key node{std::string(root)};
  std::vector<Update> all;
  // An earlier process with the same number may have left nodes, which this one has never seen.
  if (from.empty() != to.empty()) all.emplace_back(Kill{node});
  if (to.empty()) return all;
  if (from.value != to.value) all.push_back(to.value ? Update(Set{node, *to.value}) : Zkill{node});
  if (from.has_children != to.has_children)
    all.push_back(to.has_children ? Update(Set{marker_of(root), ""}) : Zkill{marker_of(root)});
  return all;
}

std::vector<Update> Signposts::take_updates(std::optional<std::string_view> emptied_under) {
  std::vector<Update> all;
  for (const std::string& root : keys_in(touched_, emptied_under.value_or(""))) {
    const Sign sign = sign_of(root);
    if (emptied_under && !sign.empty()) continue;
    touched_.zkill(root);
    std::ranges::move(updates(root, shown_of(root), sign), std::back_inserter(all));
    show(root, sign);
  }
  return all;
}

void Signposts::on_killed(std::string_view above) {
  nodes_.kill(above);
  shown_.kill(above);
  touched_.kill(above);
}

void Signposts::on_notice(std::string_view notice, absl::FunctionRef<Result(const Read&)> read) {
  if (const auto* last = notice_.find(""); last != nullptr && last->value() == notice) return;
  for (const std::string& root : keys_in(shown_, "")) {
    const uint64_t data = read(Data{{root}}).number;
    Sign sign = shown_of(root);
    if (sign.value && data % kHasChildren == 0) {
      sign.value.reset();
      nodes_.zkill(root);
    }
    if (sign.has_children && data < kHasChildren) {
      sign.has_children = false;
      nodes_.kill_descendants(root);
    }
    show(root, sign);
  }
  notice_.set("", notice);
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
