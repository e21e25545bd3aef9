#pragma once

#include <memory>
#include <string>

#include "storage/files/file.h"

namespace larch::feed {

// Bytes that wait on the disk, in files without a name. Each file lasts as long as any of its slots. Failures
// are std::system_error.
class Shelf {
 public:
  struct Slot {
    std::shared_ptr<const storage::File> file;
    uint64_t offset = 0;
    size_t bytes = 0;
    uint32_t checksum = 0;

    std::string read() const;  // Any thread's call.
  };

  explicit Shelf(storage::Path folder) : folder_(std::move(folder)) {}

  Slot put(std::string_view bytes);

 private:
  const storage::Path folder_;
  std::weak_ptr<const storage::File> last_;
  uint64_t end_ = 0;
};

}  // namespace larch::feed
