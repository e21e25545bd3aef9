#pragma once

#include <future>

#include "client/client.h"

namespace larch {

inline std::future<Result> submit(Session& session, Call call) {
  auto promise = std::make_shared<std::promise<Result>>();
  auto future = promise->get_future();
  session.submit(std::move(call), [promise](Result result) { promise->set_value(std::move(result)); });
  return future;
}

}  // namespace larch
