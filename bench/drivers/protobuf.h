#pragma once

#include <vector>

#include "bytes.h"

// The two kinds of protobuf field that etcd's messages have: numbers and bytes.
namespace larch::peers {

class ProtoWriter {
 public:
  std::string bytes;

  ProtoWriter& number(uint64_t field, uint64_t value) { return varint(field << 3U).varint(value); }
  ProtoWriter& text(uint64_t field, std::string_view value) {
    varint(field << 3U | 2U).varint(value.size()).bytes.append(value);
    return *this;
  }
  ProtoWriter& message(uint64_t field, const ProtoWriter& inner) { return text(field, inner.bytes); }

 private:
  ProtoWriter& varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7U) bytes.push_back(static_cast<char>(value | 0x80U));
    bytes.push_back(static_cast<char>(value));
    return *this;
  }
};

// Views the bytes. An absent field is zero or empty.
class ProtoReader {
 public:
  explicit ProtoReader(std::string_view bytes) {
    for (ByteReader reader(bytes); !reader.done();) {
      const uint64_t tag = varint(reader);
      const uint64_t number = varint(reader);
      fields_.push_back({tag >> 3U, number, (tag & 7U) == 2 ? reader.take(number) : ""});
    }
  }

  uint64_t number(uint64_t field) const { return first(field).number; }
  std::string_view text(uint64_t field) const { return first(field).text; }
  std::vector<ProtoReader> messages(uint64_t field) const {
    std::vector<ProtoReader> found;
    for (const Field& candidate : fields_) {
      if (candidate.id == field) found.emplace_back(candidate.text);
    }
    return found;
  }

 private:
  struct Field {
    uint64_t id = 0;
    uint64_t number = 0;
    std::string_view text;
  };

  static uint64_t varint(ByteReader& reader) {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const uint64_t byte = reader.get<uint8_t>();
      value |= (byte & 0x7fU) << shift;
      if (byte < 0x80) break;
    }
    return value;
  }
  Field first(uint64_t field) const {
    for (const Field& candidate : fields_) {
      if (candidate.id == field) return candidate;
    }
    return {};
  }

  std::vector<Field> fields_;
};

}  // namespace larch::peers
