#pragma once

#include <memory>

#include "storage/checkpoint/checkpoint.h"
#include "storage/log/log.h"

// Stores that share their tables, by hard links. A table is never changed, so neither disturbs the other.
namespace larch::storage {

// What a server's folder held at one moment.
struct Borrowed {
  Path store;  // Closed.
  std::unique_ptr<Log> log;
  Index committed;  // As far as the server knew.
  Index last;
  std::vector<consensus::Deposit> deposits;  // Those that the log may lack.
};

// It changes nothing in `folder`, whose server may be running. `scratch` is a folder that it may make and
// fill, on the same file system. Throws std::runtime_error.
Borrowed borrow(const Path& folder, const Path& scratch);

// Makes the empty folder `into` a second closed store.
void link_store(const Path& store, const Path& into);

}  // namespace larch::storage
