#include "base/check.h"
#include "fill/packing.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace larch::fill;
  const std::string mark = pack({}).packed.substr(0, 2);
  const std::optional<Contents> contents =
      unpack({mark + std::string(reinterpret_cast<const char*>(data), size)});
  if (!contents) return 0;
  // Whatever unpacks is well formed, and survives a second trip.
  const std::optional<Contents> again = unpack(pack(*contents));
  LARCH_CHECK(again && again->nodes == contents->nodes && again->gaps == contents->gaps);
  return 0;
}
