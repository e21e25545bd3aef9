#include "journals/triggered.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <span>

#include "admin/times.h"
#include "journals/blocks.h"
#include "tree/subscript.h"
#include "tree/zwr.h"
#include "wire/commands.h"

namespace larch::journals {
namespace {

// Of a trigger's pattern, whose strings and alternatives may have commas of their own.
size_t subscripts_in_pattern(std::string_view pattern) {
  size_t count = 1;
  int depth = 0;
  bool is_quoted = false;
  for (const char letter : pattern) {
    is_quoted ^= letter == '"';
    if (is_quoted) continue;
    if (letter == '(' || letter == ')') depth += letter == '(' ? 1 : -1;
    if (letter == ',' && depth == 0) ++count;
  }
  return count;
}

}  // namespace

void TriggerOrder::add_triggers_of(const std::string& database) {
  const Blocks blocks(database);
  for (const auto& [name, global] : blocks.globals()) {
    if (name != kGlobalOfTriggers) continue;
    for (Blocks::Cursor node(blocks, global.root); node.next();)
      note(database, node.key(), node.value().value_or(""));
  }
}

// Each has nodes ^#t(global,number,field). A number may have meant another trigger at another time.
void TriggerOrder::note(std::string_view source, std::string_view key, std::string_view value) {
  if (subscript::take(key) != kGlobalOfTriggers) return;
  const std::string global = subscript::decode(subscript::take(key));
  const std::string number = std::string(source).append(subscript::take(key));
  const std::string field = subscript::decode(subscript::take(key));
  if (field == "CMD") triggers_[global][number].commands += fmt::format(",{},", value);
  if (field == "GVSUBS") triggers_[global][number].subscripts = subscripts_in_pattern(value);
}

// A journal says only that the global had some trigger. If none is known, it has been deleted since.
bool TriggerOrder::may_come_late(const Part& part) const {
  const Key& key = key_of(part.update);
  if (!part.may_fire_triggers || !removes(part.update) || left_out_.contains(key.name())) return false;
  const auto known = triggers_.find(key.name());
  if (known == triggers_.end()) return true;
  const bool is_kill = std::holds_alternative<Kill>(part.update);
  return std::ranges::any_of(known->second, [&](const auto& named) {
    const Trigger& trigger = named.second;
    return std::cmp_equal(trigger.subscripts + 1, std::ranges::count(key.bytes, '\0')) &&
           trigger.commands.find(is_kill ? ",K," : ",ZK,") != std::string::npos;
  });
}

// Of the updates that one of a program's has set off, and then that one if it is a removal.
void TriggerOrder::check_order_is_known(std::span<const Part> effects, Time time) const {
  std::set<std::string_view> killed;
  std::set<std::string_view> zkilled;
  std::set<std::string_view> lasting_sets;  // Later ones, which nothing is sure to remove.
  for (auto each = effects.rbegin(); each != effects.rend(); ++each) {
    const Part& part = *each;
    if (part.only_fires) continue;
    const Key& key = key_of(part.update);
    const bool is_kill = std::holds_alternative<Kill>(part.update);
    if (removes(part.update)) {
      const auto set = lasting_sets.lower_bound(key.bytes);
      if (may_come_late(part) && set != lasting_sets.end() &&
          (is_kill ? set->starts_with(key.bytes) : *set == key.bytes)) {
        throw std::runtime_error(fmt::format(
            "at {} a trigger killed a node of the global {}, which may have fired another, and then a node "
            "was set there. The journal doesn't show which took effect last. So leave that global out, or "
            "load the site again, into a new cluster and from a later backup",
            admin::format_time(time), format_literal(key.name())));
      }
      (is_kill ? killed : zkilled).insert(key.bytes);
    } else if (!zkilled.contains(key.bytes) &&
               !any_on_path_to(key, [&](std::string_view root) { return killed.contains(root); })) {
      lasting_sets.insert(key.bytes);
    }
  }
}

std::vector<Update> TriggerOrder::arrange(std::vector<Part> parts, Time time) {
  for (const Part& part : parts) {
    if (const auto* set = std::get_if<Set>(&part.update)) note("", set->key.bytes, set->value);
  }
  for (auto cause = parts.begin(); cause != parts.end();) {
    const auto end = std::ranges::find(cause + 1, parts.end(), false, &Part::is_of_trigger);
    if (!cause->is_of_trigger && may_come_late(*cause)) std::rotate(cause, cause + 1, end);
    if (end - cause > 1) check_order_is_known({cause, end}, time);
    cause = end;
  }
  std::vector<Update> updates;
  updates.reserve(parts.size());
  for (Part& part : parts) {
    if (!part.only_fires) updates.push_back(std::move(part.update));
  }
  return updates;
}

}  // namespace larch::journals
