#pragma once

#include <cstdlib>
#include <memory>
#include <vector>

#include "base/threads/workers.h"

namespace larch::server {

// A trial: with LARCH_SWEEP set, another thread frees what the core thread has finished with.
template <class Garbage>
void sweep(Garbage garbage) {
  constexpr size_t kBatch = 32;
  static const bool is_on = std::getenv("LARCH_SWEEP") != nullptr;
  if (!is_on) return;
  static Workers<std::vector<Garbage>> sweeper({.name = "sweeper"}, [](auto& /*batches*/) {});
  static std::vector<Garbage> batch;
  batch.reserve(kBatch);
  batch.push_back(std::move(garbage));
  if (batch.size() == kBatch) sweeper.submit(std::exchange(batch, {}));
}

}  // namespace larch::server
