#include "capi/handles.h"

#include "tree/subscript.h"

namespace larch::capi {

larch_ref Parts::assign(std::string_view key) {
  text_.clear();
  parts_.clear();
  while (!key.empty()) {
    const size_t start = text_.size();
    const std::string_view part = subscript::take(key);
    text_.append(parts_.empty() ? std::string(part) : subscript::decode(part));
    parts_.push_back({nullptr, text_.size() - start});
    text_.push_back('\0');
  }
  size_t start = 0;
  for (larch_bytes& part : parts_) {
    part.data = &text_[start];
    start += part.size + 1;
  }
  return {parts_.data(), parts_.size()};
}

}  // namespace larch::capi
