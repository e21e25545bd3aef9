#pragma once

#include <cstdint>

namespace larch::storage {

// Something that is made of a store's writes, and that a restart makes again only from where the store then
// stands. Any thread may call.
class Companion {
 public:
  virtual ~Companion() = default;
  // These count alike. The first rises before the store gets a write, and the second once sync() would save
  // what was made of it.
  virtual uint64_t added() const = 0;
  virtual uint64_t kept() const = 0;
  virtual void sync() = 0;
};

}  // namespace larch::storage
