#include "journals/definitions.h"

#include "journals/blocks.h"

namespace larch::journals {

void Definitions::add_those_of(const std::string& database) {
  const Blocks blocks(database);
  for (const auto& [name, global] : blocks.globals()) {
    if (name == kGlobalOfTriggers) {
      for (Blocks::Cursor node(blocks, global.root); node.next();)
        add_if_trigger(node.key(), node.value().value_or(""));
    } else if (global.has_own_collation) {
      collated.insert(name);
    }
  }
}

// Each has a node ^#t(global,number,"TRIGNAME"), whose value is its name and a #.
void Definitions::add_if_trigger(std::string_view key, std::string_view value) {
  using namespace std::string_view_literals;
  if (key.starts_with(kGlobalOfTriggers) && key.ends_with("\0\xffTRIGNAME\0"sv) && value.ends_with('#'))
    triggers.emplace(value.substr(0, value.size() - 1));
}

}  // namespace larch::journals
