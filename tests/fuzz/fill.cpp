#include "base/check.h"
#include "fill/packing.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace larch::fill;
  const std::optional<larch::Nodes> nodes = unpack({reinterpret_cast<const char*>(data), size});
  // Whatever unpacks is well formed, and survives a second trip.
  if (nodes) LARCH_CHECK(unpack(pack(*nodes)) == nodes);
  return 0;
}
