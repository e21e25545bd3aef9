#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "storage/files/file.h"

struct XXH3_state_s;

namespace larch::storage {

// The 128-bit XXH3 of a stream of bytes, in hexadecimal. It detects damage, not forgery.
class Checksum {
 public:
  static constexpr size_t kDigits = 32;

  Checksum();
  void add(std::string_view bytes);
  void add(const File& file);
  std::string text() const;

  template <class Source>
  static std::string of(const Source& source) {
    Checksum checksum;
    checksum.add(source);
    return checksum.text();
  }

 private:
  std::shared_ptr<XXH3_state_s> state_;
};

}  // namespace larch::storage
