#pragma once

#include <string>
#include <vector>

#include "gateway/common/bytes.h"

// Builds the messages that an OMI agent sends.
namespace larch::omi::messages {

using gateway::ByteWriter;

inline std::string request(uint8_t type, std::string_view fields = {}) {
  ByteWriter body;
  body.number<uint8_t>(11).number<uint16_t>(1).number<uint8_t>(type).number<uint32_t>(0);
  body.number<uint16_t>(5).number<uint16_t>(6).raw(fields);
  return ByteWriter().counted<uint32_t>(body.finish()).finish();
}

inline std::string connect() {
  ByteWriter fields;
  fields.number<uint8_t>(1).number<uint8_t>(1);
  for (int limit = 0; limit < 5; ++limit) fields.number<uint16_t>(1).number<uint16_t>(65535);
  fields.number<uint8_t>(1).number<uint8_t>(0).counted<uint8_t>("test").counted<uint8_t>("ward");
  return request(1, fields.counted<uint8_t>("").counted<uint8_t>("").number<uint8_t>(0).finish());
}

inline std::string reference(const std::vector<std::string>& parts) {
  ByteWriter inner;
  inner.counted<uint16_t>("");
  for (const std::string& part : parts) inner.counted<uint8_t>(part);
  return ByteWriter().counted<uint16_t>(inner.finish()).finish();
}

inline std::string lock(const std::vector<std::string>& name, std::string_view client, uint8_t type = 30) {
  return request(type, ByteWriter().raw(reference(name)).counted<uint8_t>(client).finish());
}

inline std::string unlock(const std::vector<std::string>& name, std::string_view client) {
  return lock(name, client, 31);
}

inline std::string unlock_client(std::string_view client) {
  return request(32, ByteWriter().counted<uint8_t>(client).finish());
}

inline std::string set(const std::vector<std::string>& node, std::string_view value) {
  return request(10, ByteWriter().number<uint8_t>(0).raw(reference(node)).counted<uint16_t>(value).finish());
}

}  // namespace larch::omi::messages
