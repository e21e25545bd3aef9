#include "client/passing_reads.h"

#include "base/overloaded.h"

namespace larch {

PassingReads::PassingReads(const std::vector<std::string>& globals) {
  for (std::string_view name : globals) {
    all_ = all_ || name == "*";
    if (name == "*") continue;
    if (name.starts_with('^')) name.remove_prefix(1);
    check_node(Key::of(name).bytes);
    globals_.emplace(name);
  }
}

bool PassingReads::covers(const Read& read) const {
  const Key& key = std::visit(Overloaded{[](const Page& page) -> const Key& { return page.root; },
                                         [](const auto& other) -> const Key& { return other.key; }},
                              read);
  const bool leaves_global =
      key.empty() || (std::holds_alternative<Order>(read) && key.parent_bytes().empty());
  return !leaves_global && (all_ || globals_.contains(key.name()));
}

}  // namespace larch
