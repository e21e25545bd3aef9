#include "gtm/library/globals/globals.h"

#include "gateway/gnp/positions.h"
#include "gtm/library/globals/merges.h"

namespace larch::gtm {
namespace {

using Side = Scratch::Side;

constexpr std::string_view kStep{"\x01\0", 2};  // Also an empty subscript.

bool is_order(Access access) { return access == Access::order || access == Access::previous; }
bool is_query(Access access) { return access == Access::query || access == Access::reverse_query; }
bool is_reverse(Access access) { return access == Access::previous || access == Access::reverse_query; }
bool is_update(Access access) {
  return access == Access::set || access == Access::increment || access == Access::kill ||
         access == Access::zkill;
}

// The node that it is about. For $ORDER, that is the parent.
std::string_view node_of(const Reference& reference) {
  const std::string_view position = reference.position;
  if (is_order(reference.access)) return position.substr(0, reference.last_subscript);
  return reference.access == Access::query ? position.substr(0, position.size() - kStep.size()) : position;
}

// The key up to its first empty subscript and with it, or nothing. No such node exists, but the engine lets
// most references to one pass.
std::string_view through_empty_subscript(std::string_view key) {
  for (size_t at = key.find('\x01'); at != std::string_view::npos; at = key.find('\x01', at + 1)) {
    if (at > 0 && key[at - 1] == '\0' && key.substr(at).starts_with(kStep))
      return key.substr(0, at + kStep.size());
  }
  return {};
}

Update update_of(const Reference& reference, std::string_view argument) {
  Key key{std::string(reference.position)};
  if (reference.access == Access::kill) return Kill{std::move(key)};
  if (reference.access == Access::zkill) return Zkill{std::move(key)};
  if (reference.access == Access::increment) return Increment{std::move(key), std::string(argument)};
  return Set{std::move(key), std::string(argument)};
}

template <class Kind>
Read* with_key(std::array<Read, 4>& reads, std::string_view key) {
  Read& read =
      *std::ranges::find_if(reads, [](const Read& each) { return std::holds_alternative<Kind>(each); });
  std::get<Kind>(read).key.bytes = key;
  return &read;
}

const PrivateNodes::Node* nearest(PrivateNodes& nodes, const Reference& reference) {
  return is_reverse(reference.access) ? nodes.last_before(reference.position)
                                      : nodes.first_from(reference.position);
}

// An empty key is the end.
bool comes_first(std::string_view own, std::string_view shared, bool reverse) {
  return !own.empty() && (shared.empty() || (own < shared) != reverse);
}

Answer answer_of(const Result& result) {
  return {result.key.bytes, result.value, static_cast<int>(result.number)};
}

}  // namespace

Answer Globals::serve(const Reference& reference, std::string_view argument) {
  transactions_.follow_engine();
  transactions_.process().note_routine_if_due();
  const std::string_view node = node_of(reference);
  const Scratch::Place place = scratch_.place_of(node);
  if (is_update(reference.access)) return update(reference, argument, place);
  return place.side == Side::foreign ? read_foreign(reference, node, place) : read(reference, node, place);
}

Answer Globals::read(const Reference& reference, std::string_view node, Scratch::Place place) {
  if (place.side == Side::above || (place.side != Side::plain && is_query(reference.access))) {
    for (;;) {
      if (const std::optional<Answer> answer = read_both(reference, node, place)) return *answer;
    }
  }
  if (place.side != Side::own) return read_shared(reference, node, place.side);
  if (Merging* merging = reference.access == Access::data ? running_merge() : nullptr)
    merging->on_own_source();
  return is_private(node.substr(0, place.root)) ? read_own(reference)
                                                : read_shared(reference, node, place.side);
}

bool Globals::is_in_private_root(std::string_view key) {
  const Scratch::Place place = scratch_.place_of(key);
  return place.side == Side::own && is_private(std::string(key.substr(0, place.root)));
}

// It gives nothing after a surprise.
std::optional<Answer> Globals::read_both(const Reference& reference, std::string_view node,
                                         Scratch::Place place) {
  const Access access = reference.access;
  if (const std::string_view root = node.substr(0, place.root); place.side == Side::own && is_private(root)) {
    if (const Answer own = read_own(reference); own.key.starts_with(root)) return own;
    if (const Merging* merging = running_merge(); merging != nullptr && merging->has_own_source())
      return Answer{};
  }
  const uint64_t surprises = surprises_;
  // The signpost of a subtree that it has just emptied must not count.
  if (access == Access::data || is_order(access)) transactions_.write_signposts(node);
  Answer shared = read_shared(reference, node, place.side);
  const Answer own = read_own(reference);
  // Another client may have killed the node that it rests on.
  if (own.number != 0 || !own.key.empty()) is_in_private_root(nearest(scratch_.nodes(), reference)->key());
  if (surprises_ != surprises) return std::nullopt;
  if (own.number != 0) shared.number = shared.number % 10 + 10;
  return comes_first(own.key, shared.key, is_reverse(access)) ? own : shared;
}

Answer Globals::read_own(const Reference& reference) {
  PrivateNodes& nodes = scratch_.nodes();
  const auto [access, position, last_subscript] = reference;
  if (access == Access::get) {
    const auto* node = nodes.find(position);
    return node != nullptr ? Answer{.value = node->value()} : Answer{};
  }
  const auto* node = nearest(nodes, reference);
  if (access == Access::data) {
    const bool has_value = node != nullptr && node->key() == position;
    if (has_value) node = nodes.after(*node);
    return {.number = (has_value ? 1 : 0) + (node != nullptr && node->key().starts_with(position) ? 10 : 0)};
  }
  const size_t within = is_order(access) ? last_subscript : position.find('\0') + 1;
  if (node == nullptr || !node->key().starts_with(position.substr(0, within))) return {};
  if (is_query(access)) return {node->key(), node->value()};
  // The parent itself has no further zero, and so gives the empty key.
  return {node->key().substr(0, node->key().find('\0', within) + 1)};
}

const Read* Globals::read_for(const Reference& reference, std::string_view node) {
  const auto [access, position, last_subscript] = reference;
  const std::string_view cut = through_empty_subscript(node);
  if (access == Access::reverse_query) return &(rare_read_ = gnp::reverse_query_at(cut.empty() ? node : cut));
  if (access == Access::query) return with_key<Query>(reads_, cut.empty() ? node : cut);
  if (!cut.empty()) return nullptr;
  if (access == Access::get) return with_key<Get>(reads_, node);
  if (access == Access::data) return with_key<Data>(reads_, node);
  if (access == Access::previous || last_subscript == 0)
    return &(rare_read_ = gnp::order_at(position, last_subscript, is_reverse(access)));
  Read* const order = with_key<Order>(reads_, position.substr(0, position.size() - 1));
  std::get<Order>(*order).key.bytes.back() = '\0';
  return order;
}

Answer Globals::read_shared(const Reference& reference, std::string_view node, Side side) {
  const Read* const read = read_for(reference, node);
  if (read == nullptr) return {};
  Merging* const merging = side != Side::above && side != Side::own ? running_merge() : nullptr;
  const auto ask = [&](const Read& asked) {
    last_ = merging != nullptr ? merging->read(asked) : transactions_.read(asked, /*may_begin_run=*/true);
  };
  // ZWRITE gets a value once $DATA has said that there is one.
  const bool was_just_there = last_.number % 10 == 1 && std::get<Data>(reads_[1]).key.bytes == node;
  ask(*read);
  if (reference.access == Access::get && !last_.value) transactions_.on_missing_value(was_just_there);
  const bool reverse = is_reverse(reference.access);
  while (side != Side::plain && is_query(reference.access)) {
    // What lies beyond the nearest private node is no answer, and must cost no time and raise no error.
    if (comes_first(read_own(reference).key, last_.key.bytes, reverse)) return {};
    if (is_in_private_root(last_.key.bytes)) {
      ask(Query{last_.key, reverse});  // That was only a signpost.
      continue;
    }
    // MERGE wants the value too. If the name is in its source, its next step raises the error.
    const Scratch::Place found = scratch_.place_of(last_.key.bytes);
    if (found.side != Side::foreign || running_merge() != nullptr) break;
    const std::string root = last_.key.bytes.substr(0, found.root);
    if (root == last_.key.bytes || node.starts_with(root) || enter_foreign(root, reverse)) break;
    ask(*read);
  }
  return answer_of(last_);
}

Answer Globals::update(const Reference& reference, std::string_view argument, Scratch::Place place) {
  const Access access = reference.access;
  if (!through_empty_subscript(reference.position).empty()) {
    if (access == Access::kill || access == Access::zkill) return {};
    check_node(reference.position);
  }
  transactions_.check_may_update();
  const std::string_view root = reference.position.substr(0, place.root);
  const bool kills_root = access == Access::kill && root == reference.position;
  // Larch gets a root's value in any case, so setting that can leave the first look, and its trip, for later.
  const bool is_blind = place.side == Side::own && access == Access::set && root == reference.position &&
                        (!looks_.has(root) || looks_.of(root).is_put_off) &&
                        scratch_.signposts().is_unused(root);
  if (place.side == Side::own && !is_blind) {
    transactions_.check_right_to_write(root);  // For its signpost.
    while (is_private(root, kills_root)) {
      if (update_own(reference, argument, root))
        return access == Access::increment ? Answer{.value = last_.value} : Answer{};
    }
  }
  Update update = update_of(reference, argument);
  if (kills_root || (access == Access::kill && place.side == Side::above)) {
    transactions_.update(std::move(update));
    scratch_.signposts().forget(reference.position);
    return {};
  }
  if (place.side == Side::foreign) scratch_.check_reachable(root, reader());
  Merging* const merging = access == Access::set && !is_blind ? running_merge() : nullptr;
  last_ = merging != nullptr ? merging->set(std::get<Set>(std::move(update)))
                             : transactions_.update(std::move(update));
  if (is_blind) looks_.of(root) = {.is_private = false, .is_put_off = true};
  return {.value = last_.value};
}

bool Globals::update_own(const Reference& reference, std::string_view argument, std::string_view root) {
  const auto [access, key, last_subscript] = reference;
  const bool removes = access == Access::kill || access == Access::zkill;
  // Ending the run frees what it has replaced.
  if (!removes && transactions_.runs().is_open() && !scratch_.nodes().has_room(key, argument)) {
    transactions_.runs().cut("scratch");
    if (!is_private(root)) return false;
  }
  Signposts& signposts = scratch_.signposts();
  if (removes ? signposts.is_moved_by_removal(root, key, access == Access::kill)
              : signposts.is_moved_by_set(root, key))
    return move_signpost(root, [&] { change_own(reference, argument); });
  change_own(reference, argument);
  return true;
}

void Globals::change_own(const Reference& reference, std::string_view argument) {
  PrivateNodes& nodes = scratch_.nodes();
  const std::string_view key = reference.position;
  if (reference.access == Access::kill) {
    nodes.kill(key);
  } else if (reference.access == Access::zkill) {
    nodes.zkill(key);
  } else if (reference.access == Access::set) {
    nodes.set(key, argument);
  } else {
    last_.value = updated_value(update_of(reference, argument), read_own({Access::get, key, 0}).value);
    nodes.set(key, *last_.value);
  }
}

}  // namespace larch::gtm
