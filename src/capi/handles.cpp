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

void Pending::complete(Result result) {
  std::unique_lock lock(mutex_);
  result_ = std::move(result);
  const auto ended = std::move(ended_);
  lock.unlock();
  arrived_.notify_one();
  if (ended) ended();
}

std::optional<Result> Pending::take(Timeout timeout) {
  std::unique_lock lock(mutex_);
  const auto has_arrived = [this] { return result_.has_value(); };
  if (!timeout) {
    arrived_.wait(lock, has_arrived);
  } else if (*timeout > 0ms) {
    arrived_.wait_for(lock, *timeout, has_arrived);
  }
  return std::move(result_);
}

void Pending::notify(std::function<void()> ended) {
  std::unique_lock lock(mutex_);
  if (!result_) {
    ended_ = std::move(ended);
    return;
  }
  lock.unlock();
  ended();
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

larch::Callback larch_call::expect_result() {
  pending = std::make_shared<larch::capi::Pending>();
  return [pending = pending](larch::Result answer) { pending->complete(std::move(answer)); };
}
