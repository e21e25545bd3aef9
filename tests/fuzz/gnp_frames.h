#pragma once

#include <string>
#include <vector>

#include "gateway/common/bytes.h"

// Builds the frames that GT.M sends, without their lengths.
namespace larch::gnp::frames {

using gateway::ByteWriter;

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
