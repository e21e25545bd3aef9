#pragma once

#include <rocksdb/options.h>

namespace larch::storage {

// Has a table compacted away early if it is nearly all deleted keys, as a queue or the state's journal leaves
// them. That rewrites everything below its range of keys, so a few deletes must not drag a wide table along.
void compact_spent_tables(rocksdb::Options& options);

}  // namespace larch::storage
