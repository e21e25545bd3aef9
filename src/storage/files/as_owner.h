#pragma once

#include "storage/files/file.h"

namespace larch::storage {

// Whether this is root, in a folder whose owner could not read the files that it made there.
bool is_root_in_anothers(const Path& folder);

// If so, then while this lasts, this thread makes, changes and deletes files as that user.
class AsOwner {
 public:
  explicit AsOwner(const Path& folder);
  AsOwner(const AsOwner&) = delete;
  AsOwner& operator=(const AsOwner&) = delete;
  ~AsOwner();
};

}  // namespace larch::storage
