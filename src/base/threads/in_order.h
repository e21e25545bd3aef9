#pragma once

#include <algorithm>
#include <deque>
#include <future>
#include <stop_token>

#include "base/threads/workers.h"

namespace larch {

// Runs `make(i, stop)` on many threads for each i below `count`, and gives the results to `take` in order, on
// this thread. At most `window` are begun and not yet taken. The first failure in that order is thrown, once
// the others have been told to stop and have ended.
template <class Make, class Take>
void in_order(size_t count, WorkerOptions options, size_t window, const Make& make, const Take& take) {
  using Made = std::invoke_result_t<Make, size_t, std::stop_token>;
  options.threads = std::clamp<size_t>(count, 1, std::max<size_t>(options.threads, 1));
  const std::stop_source stop;
  std::deque<std::future<Made>> begun;
  Chores threads(std::move(options));
  try {
    for (size_t next = 0; next < count || !begun.empty(); begun.pop_front()) {
      for (; next < count && begun.size() < std::max<size_t>(window, 1); ++next) {
        const auto task =
            std::make_shared<std::packaged_task<Made()>>([&, next] { return make(next, stop.get_token()); });
        begun.push_back(task->get_future());
        threads.submit([task] { (*task)(); });
      }
      take(begun.front().get());
    }
  } catch (...) {
    stop.request_stop();
    throw;
  }
}

}  // namespace larch
