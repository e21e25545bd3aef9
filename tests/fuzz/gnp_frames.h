#pragma once

#include <string>
#include <vector>

#include "gateway/common/bytes.h"
#include "tree/key.h"

// Builds the frames that GT.M sends, without their lengths.
namespace larch::gnp::frames {

using gateway::ByteWriter;

// `position` is a Key's bytes, or a place between keys.
inline std::string key_block(uint8_t type, std::string_view position, size_t last_subscript = 0) {
  ByteWriter block;
  block.number<uint8_t>(0).number<uint16_t>(1052).number<uint16_t>(position.size());
  block.number<uint16_t>(last_subscript).raw(position).number<uint8_t>(0);
  return ByteWriter().number<uint8_t>(type).counted<uint16_t>(block.finish()).finish();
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
  return body.finish();
}

}  // namespace larch::gnp::frames
