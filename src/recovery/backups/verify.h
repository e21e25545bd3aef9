#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "config/config.h"

namespace larch::recovery {

struct Comparison {
  enum class Verdict { same, different, not_made };
  struct Replica {
    ServerId id;
    std::string digest;  // Empty if it gave none.
    std::string why_none;
  };
  std::vector<Replica> replicas;

  // `same` only if every member gave a digest.
  Verdict verdict() const;
};

// Has every member digest its tree, sessions and locks at one log entry. `timeout` is for the digests, which
// read the whole store. Throws if there is no leader to log that entry.
Comparison compare_replicas(const config::Config& config, Duration timeout);

}  // namespace larch::recovery
