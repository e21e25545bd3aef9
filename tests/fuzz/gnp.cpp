#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/gnp_frames.h"
#include "gtm/gnp/protocol.h"

namespace larch::gnp {
namespace {

std::string lock_message(FuzzedDataProvider& input) {
  const auto type = input.ConsumeIntegralInRange<uint8_t>(0x02, 0x0a);
  const auto flag = input.PickValueInArray<uint8_t>({0x00, 0x40, 0x80});
  const auto serial = input.ConsumeIntegralInRange<uint8_t>(0, 1);
  if (type < 0x04 || type > 0x07) {
    return input.ConsumeBool() ? std::string({char(type), char(flag), char(serial)})
                               : std::string({char(type), char(flag)});
  }
  std::vector<frames::Name> names(input.ConsumeIntegralInRange(0, 3));
  for (frames::Name& name : names) {
    name = {input.PickValueInArray({"^a", "^b", "a"})};
    if (input.ConsumeBool()) name.push_back(input.ConsumeRandomLengthString(3));
  }
  return frames::lock_list(type, flag, serial, names);
}

}  // namespace
}  // namespace larch::gnp

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace gnp = larch::gnp;
  FuzzedDataProvider input(data, size);
  std::string frame = input.ConsumeBool() ? gnp::lock_message(input) : input.ConsumeRandomLengthString();
  if (!frame.empty() && input.ConsumeBool())
    frame[input.ConsumeIntegralInRange<size_t>(0, frame.size() - 1)] = input.ConsumeIntegral<char>();
  try {
    gnp::parse(frame);
  } catch (const larch::Error&) {  // NOLINT(bugprone-empty-catch): only a crash is a failure.
  }
  return 0;
}
