#pragma once

#include <string>
#include <vector>

#include "gateway/common/bytes.h"
#include "tree/key.h"

// Builds the frames that GT.M sends.
namespace larch::gnp::frames {

using gateway::ByteWriter;

inline std::string frame(std::string_view body) {
  return std::string{static_cast<char>(body.size() >> 8), static_cast<char>(body.size())}.append(body);
}

inline std::string frame_of(std::initializer_list<uint8_t> bytes) {
  return frame(std::string(bytes.begin(), bytes.end()));
}

inline std::string hello(uint32_t process) {
  std::string record = ByteWriter().number<uint32_t>(process).finish();
  record.resize(88);
  record.replace(24, 4, "ward").replace(40, 5, "nurse");
  return frame("\x21X86LNXGTM070GCM210" + std::string(15, ' ') + record);
}

// `position` is a Key's bytes, or a place between keys.
inline std::string key_block(uint8_t type, std::string_view position, size_t last_subscript = 0) {
  ByteWriter block;
  block.number<uint8_t>(0).number<uint16_t>(1052).number<uint16_t>(position.size());
  block.number<uint16_t>(last_subscript).raw(position).number<uint8_t>(0);
  return ByteWriter().number<uint8_t>(type).counted<uint16_t>(block.finish()).finish();
}

inline std::string get(const Key& key) { return frame(key_block(0x11, key.bytes)); }

inline std::string put(const Key& key, std::string_view value) {
  return frame(ByteWriter().raw(key_block(0x15, key.bytes)).counted<uint16_t>(value).finish());
}

using Name = std::vector<std::string>;

inline std::string lock_list(uint8_t type, uint8_t flag, uint8_t serial, const std::vector<Name>& names) {
  ByteWriter body;
  body.number<uint8_t>(type).number<uint8_t>(flag).number<uint8_t>(serial).number<uint8_t>(names.size() %
                                                                                           256);
  for (const Name& name : names) {
    ByteWriter entry;
    entry.number<uint8_t>(0).number<uint8_t>(1).number<uint8_t>(name.size());
    for (const std::string& part : name) entry.counted<uint8_t>(part);
    body.counted<uint16_t>(entry.finish());
  }
  return frame(body.finish());
}

}  // namespace larch::gnp::frames
