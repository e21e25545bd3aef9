#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

// Big-endian fields, as ZooKeeper, PostgreSQL and gRPC frame them.
namespace larch::peers {

class ByteWriter {
 public:
  std::string bytes;

  template <class Integer>
  ByteWriter& put(Integer value) {
    for (size_t left = sizeof value; left-- > 0;) {
      bytes.push_back(static_cast<char>(static_cast<uint64_t>(value) >> (8 * left)));
    }
    return *this;
  }
  ByteWriter& raw(std::string_view text) {
    bytes.append(text);
    return *this;
  }
  ByteWriter& sized(std::string_view text) { return put(static_cast<int32_t>(text.size())).raw(text); }
  ByteWriter& terminated(std::string_view text) { return raw(text).put('\0'); }
};

class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : rest_(bytes) {}

  bool done() const { return rest_.empty(); }
  std::string_view rest() const { return rest_; }
  std::string_view take(size_t count) {
    if (count > rest_.size()) throw std::runtime_error("the peer's answer is cut short");
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(count);
    return taken;
  }
  template <class Integer>
  Integer get() {
    uint64_t value = 0;
    for (const char byte : take(sizeof(Integer))) value = value << 8U | static_cast<uint8_t>(byte);
    return static_cast<Integer>(value);
  }
  // A null reads as empty.
  std::string_view sized() { return take(std::max(get<int32_t>(), 0)); }

 private:
  std::string_view rest_;
};

}  // namespace larch::peers
