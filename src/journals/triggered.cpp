#include "journals/triggered.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <span>

#include "admin/times.h"
#include "tree/zwr.h"
#include "wire/commands.h"

namespace larch::journals {
namespace {

bool may_come_late(const Part& part) { return part.may_fire_triggers && removes(part.update); }

// Of the updates that one of a program's has set off, and then that one if it is a removal.
void check_order_is_known(std::span<const Part> effects, Time time) {
  std::set<std::string_view> killed;
  std::set<std::string_view> zkilled;
  std::set<std::string_view> lasting_sets;  // Later ones, which nothing is sure to remove.
  for (const Part& part : std::views::reverse(effects)) {
    const Key& key = key_of(part.update);
    const bool is_kill = std::holds_alternative<Kill>(part.update);
    if (removes(part.update)) {
      const auto set = lasting_sets.lower_bound(key.bytes);
      if (may_come_late(part) && set != lasting_sets.end() &&
          (is_kill ? set->starts_with(key.bytes) : *set == key.bytes)) {
        throw std::runtime_error(fmt::format(
            "at {} a trigger killed a node of the global {}, which has triggers too, and then one was set "
            "there. "
            "The journal doesn't show which took effect last. So load the site again, into a new cluster and "
            "from a later backup",
            admin::format_time(time), format_literal(key.name())));
      }
      (is_kill ? killed : zkilled).insert(key.bytes);
    } else if (!zkilled.contains(key.bytes) &&
               !any_on_path_to(key, [&](std::string_view root) { return killed.contains(root); })) {
      lasting_sets.insert(key.bytes);
    }
  }
}

}  // namespace

std::vector<Update> in_order_of_effect(std::vector<Part> parts, Time time) {
  for (auto cause = parts.begin(); cause != parts.end();) {
    const auto end = std::ranges::find(cause + 1, parts.end(), false, &Part::is_of_trigger);
    if (!cause->is_of_trigger && may_come_late(*cause)) std::rotate(cause, cause + 1, end);
    if (end - cause > 1) check_order_is_known({cause, end}, time);
    cause = end;
  }
  std::vector<Update> updates;
  updates.reserve(parts.size());
  for (Part& part : parts) updates.push_back(std::move(part.update));
  return updates;
}

}  // namespace larch::journals
