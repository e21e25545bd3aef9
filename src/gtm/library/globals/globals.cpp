#include "gtm/library/globals/globals.h"

#include "gtm/gnp/positions.h"
#include "gtm/library/globals/merges.h"
#include "gtm/library/insight/insight.h"

namespace larch::gtm {
namespace {

constexpr std::string_view kStep{"\x01\0", 2};  // Also an empty subscript.

bool is_order(Access access) { return access == Access::order || access == Access::previous; }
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

}  // namespace

Answer Globals::serve(const Reference& reference, std::string_view argument) {
  transactions_.follow_engine();
  transactions_.process().note_routine_if_due();
  insight::on_reference();
  last_access_ = reference.access;
  return is_update(reference.access) ? update(reference, argument) : read(reference);
}

std::optional<std::string_view> Globals::replace(std::string_view node, std::string_view old,
                                                 std::string_view value) {
  last_access_ = Access::set;
  transactions_.check_may_update();
  Set set{{std::string(node)}, std::string(value)};
  transactions_.check_right_to_write(set.key);
  last_.value = transactions_.runs().replace(set, old);
  return last_.value;
}

const Read* Globals::read_for(const Reference& reference) {
  const auto [access, position, last_subscript] = reference;
  const std::string_view node = node_of(reference);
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

Answer Globals::read(const Reference& reference) {
  const Read* const read = read_for(reference);
  if (read == nullptr) return {};
  Merging* const merging = running_merge();
  if (const auto repeat = merging != nullptr ? std::nullopt : transactions_.runs().recall(*read))
    return *repeat;
  last_ = merging != nullptr ? merging->read(*read) : transactions_.read(*read, /*may_begin_run=*/true);
  return {last_.key.bytes, last_.value, static_cast<uint8_t>(last_.number)};
}

Answer Globals::update(const Reference& reference, std::string_view argument) {
  const Access access = reference.access;
  if (!through_empty_subscript(reference.position).empty()) {
    if (access == Access::kill || access == Access::zkill) return {};
    check_node(reference.position);
  }
  transactions_.check_may_update();
  Update update = update_of(reference, argument);
  Merging* const merging = access == Access::set ? running_merge() : nullptr;
  last_ = merging != nullptr ? merging->set(std::get<Set>(std::move(update)))
                             : transactions_.update(std::move(update));
  return {.value = last_.value};
}

}  // namespace larch::gtm
