#include "tree/spans.h"

#include <algorithm>

namespace larch {

std::vector<Span> united(std::vector<Span> spans) {
  std::sort(spans.begin(), spans.end(),
            [](const Span& one, const Span& other) { return one.begin < other.begin; });
  std::vector<Span> apart;
  for (Span& span : spans) {
    if (apart.empty() || apart.back().end <= span.begin) {
      apart.push_back(std::move(span));
    } else if (apart.back().end < span.end) {
      apart.back().end = std::move(span.end);
    }
  }
  return apart;
}

}  // namespace larch
