#pragma once

#include <unistd.h>

#include <cstddef>
#include <utility>

namespace larch::net {

// Owns a file descriptor, or none.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) ::close(number_);
  }

  explicit operator bool() const { return number_ >= 0; }
  int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

// Lets this process open as many descriptors as it is allowed to ask for. Listening does this by itself.
void raise_descriptor_limit();
size_t descriptor_limit();
// How many are kept for files and dials.
size_t reserved_descriptors();
// Whether a connection that has just been accepted took one of those, and so must be closed.
bool is_reserved(int descriptor);

// One that can be sealed. None on failure, with errno set.
Descriptor memory_file(const char* name, size_t bytes);

}  // namespace larch::net
