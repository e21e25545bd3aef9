#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "gtm/library/engine/engine.h"
#include "tree/key.h"

// What passes through `gvcmz_doop`, the one function that makes every read and write of a remote region.
namespace larch::gtm {

// The types of GNP's messages.
enum class Access : uint8_t {
  data = 0x10,
  get = 0x11,
  kill = 0x12,
  order = 0x13,
  previous = 0x14,
  set = 0x15,
  query = 0x16,
  zkill = 0x17,
  increment = 0x35,
  reverse_query = 0x37,  // Only in YottaDB.
};

// `reply` is the type of message that it expects. The key is in one variable, and a found one goes to
// another.
using MakeReference = void(Access access, uint8_t reply, Value* value);
using OpenRegion = void(void* region, void* file);

// The engine's buffer for a key, which has Key's encoding and one more zero.
struct KeyBuffer {
  uint16_t room;
  uint16_t size;
  uint16_t last_subscript;  // Its offset, or 0 if there is none.
  std::array<char, kMaxKeyBytes> bytes;

  std::string_view view() const { return {bytes.data(), size}; }
};

}  // namespace larch::gtm
