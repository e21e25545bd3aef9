#pragma once

#include <algorithm>
#include <map>
#include <regex>
#include <string>
#include <vector>

#include "tree/key.h"

// M's rules worked out on plain text, sharing nothing with the encoding that is under test.
namespace larch::model {

constexpr size_t kPlaces = 70;  // On each side of the point.

inline bool is_number(const std::string& text) {
  static const std::regex kForm(R"(-?([1-9][0-9]{0,46}(\.[0-9]*[1-9])?|\.(?!0{43})[0-9]*[1-9]))");
  if (!std::regex_match(text, kForm)) return text == "0";
  std::string digits = text;
  std::erase(digits, '.');
  return digits.find_last_of("123456789") - digits.find_first_of("123456789") < 18;
}

// The digits of a number's size, padded so that they compare and add column by column.
inline std::string columns(std::string number) {
  std::erase(number, '-');
  const size_t whole = std::min(number.find('.'), number.size());
  std::erase(number, '.');
  number.insert(0, kPlaces - whole, '0');
  number.resize(2 * kPlaces, '0');
  return number;
}

// The exact sum, however many digits it takes.
inline std::string sum(std::string a, std::string b) {
  if (columns(a) < columns(b)) std::swap(a, b);
  const int direction = a.starts_with('-') == b.starts_with('-') ? 1 : -1;
  std::string total = columns(a);
  const std::string other = columns(b);
  int carry = 0;
  for (size_t at = total.size(); at-- > 0;) {
    const int digit = total[at] - '0' + direction * (other[at] - '0') + carry + 10;
    total[at] = static_cast<char>('0' + digit % 10);
    carry = digit / 10 - 1;
  }
  total.insert(kPlaces, ".");
  total.erase(0, total.find_first_not_of('0'));
  total.erase(total.find_last_not_of('0') + 1);
  if (total.ends_with('.')) total.pop_back();
  if (total.empty()) return "0";
  return (a.starts_with('-') ? "-" : "") + total;
}

inline bool sorts_before(const std::string& a, const std::string& b) {
  if (a.empty() || b.empty()) return a.empty() && !b.empty();
  if (is_number(a) != is_number(b)) return is_number(a);
  if (!is_number(a)) return a < b;
  if (a.starts_with('-') != b.starts_with('-')) return a.starts_with('-');
  return a.starts_with('-') ? columns(b) < columns(a) : columns(a) < columns(b);
}

using Path = std::vector<std::string>;  // A name, and then subscripts.

struct Collation {
  bool operator()(const Path& a, const Path& b) const {
    return std::lexicographical_compare(
        a.begin(), a.end(), b.begin(), b.end(),
        [](const auto& x, const auto& y) { return x != y && sorts_before(x, y); });
  }
};
using Tree = std::map<Path, std::string, Collation>;

inline Key key_at(const Path& path) {
  if (path.empty()) return {};
  Key key = Key::of(path.front());
  for (size_t at = 1; at < path.size(); ++at) key.append(path[at]);
  return key;
}

}  // namespace larch::model
