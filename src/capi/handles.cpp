#include "capi/handles.h"

#include <pthread.h>

#include "tree/subscript.h"

namespace larch::capi {
namespace {

unsigned forks = 0;  // Changes only in a new child, which has one thread.

}  // namespace

Origin::Origin() : forks_(forks) {
  [[maybe_unused]] static const int kRegistered = pthread_atfork(nullptr, nullptr, [] { ++forks; });
}

bool Origin::inherited() const { return forks_ != forks; }

void Origin::check() const {
  if (inherited())
    throw Error(Status::invalid, "the session belongs to the parent process; connect again after a fork");
}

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
