#pragma once

#include <functional>

#include "client/client.h"
#include "extract/parser.h"

namespace larch::loading {

struct Refilled {
  uint64_t stored = 0;
  uint64_t same = 0;
  uint64_t conflicts = 0;
};

// Told of a node whose value in the database, which is kept, is not the file's.
using OnConflict = std::function<void(const Set& in_file, const std::string& kept)>;

// Stores those nodes of an extract that have no value now, and changes no other. It works in parts of 64 MiB,
// each under a lock on what its nodes have in common in each global. Throws Error; a repeat is safe.
// With no timeout it takes no lock.
Refilled load_missing(Session& session, extract::Parser& parser, Timeout lock_timeout,
                      const OnConflict& on_conflict);

}  // namespace larch::loading
