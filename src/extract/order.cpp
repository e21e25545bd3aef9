#include "extract/order.h"

#include <algorithm>

#include "base/log.h"
#include "tree/subscript.h"

namespace larch::extract {

bool may_be_in_value(const Key& node, const std::deque<Key>& coming, const Names& globals_begun) {
  if (coming.empty()) return false;
  const Key& next = coming.front();
  const std::string_view global = node.name();
  const bool goes_on = next.name() == global;
  if (goes_on ? next <= node : globals_begun.contains(next.name())) return true;
  return std::any_of(coming.begin() + 1, coming.end(), [&](const Key& later) {
    return (!goes_on || later <= next) && later > node && later.name() == global;
  });
}

bool quotes_a_number(std::string_view reference, Dialect dialect) {
  const auto may_open_one = [](char first, char second) {
    return first == '"' && (is_digit(second) || second == '-' || second == '.');
  };
  if (std::ranges::adjacent_find(reference, may_open_one) == reference.end()) return false;
  Scanner scanner(reference.substr(reference.find('^')), dialect);
  scanner.global_name();
  for (char before = '('; scanner.skip(before); before = ',') {
    const bool is_quoted = scanner.rest().starts_with('"');
    const std::string subscript = scanner.literal();
    if (is_quoted && Number::canonical(subscript)) return true;
  }
  return false;
}

void warn_of_disorder(const std::string& path, const Names& globals) {
  for (const std::string& name : globals.sorted) {
    log::warning(
        "{}: ^{} is not in Larch's order. Unless it spans regions or the file was edited, it has a collation "
        "of its own, which Larch lacks, and $ORDER will differ. `larch gtm-check` can tell",
        path, name);
  }
}

}  // namespace larch::extract
