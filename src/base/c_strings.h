#pragma once

#include <string>
#include <vector>

namespace larch {

// The list that exec and posix_spawn take, which ends with a null. They write to none of the texts.
inline std::vector<char*> pointers_to(const std::vector<std::string>& texts) {
  std::vector<char*> pointers(texts.size() + 1);
  for (size_t at = 0; at < texts.size(); ++at) pointers[at] = const_cast<char*>(texts[at].c_str());
  return pointers;
}

}  // namespace larch
