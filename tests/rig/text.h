#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

// What the recorder and the checker have in common. docs/internals/fault-rig.md describes the record.
namespace rig {

using Words = std::vector<std::string>;

inline Words split(std::string_view text, char separator = ' ') {
  Words words;
  while (!text.empty()) {
    const size_t end = std::min(text.find(separator), text.size());
    if (end > 0) words.emplace_back(text.substr(0, end));
    text.remove_prefix(std::min(end + 1, text.size()));
  }
  return words;
}

// A long answer is recorded as its length and its FNV-1a hash.
inline std::string abridged(std::string answer) {
  if (answer.size() <= 300) return answer;
  uint64_t hash = 0xcbf29ce484222325;
  for (const unsigned char byte : answer) hash = (hash ^ byte) * 0x100000001b3;
  return "#" + std::to_string(answer.size()) + ":" + std::to_string(hash);
}

}  // namespace rig
