#include "fuzz/translator.h"
#include "gateway/gnp/translator.h"
#include "unit/gateways/gnp_frames.h"

namespace larch::gnp {
namespace {

std::string lock_message(FuzzedDataProvider& input) {
  const auto type = input.ConsumeIntegralInRange<uint8_t>(0x02, 0x0a);
  const auto flag = input.PickValueInArray<uint8_t>({0x00, 0x40, 0x80});
  const auto serial = input.ConsumeIntegralInRange<uint8_t>(0, 1);
  if (type < 0x04 || type > 0x07) {
    return input.ConsumeBool() ? frames::frame_of({type, flag, serial}) : frames::frame_of({type, flag});
  }
  std::vector<frames::Name> names(input.ConsumeIntegralInRange(0, 3));
  for (frames::Name& name : names) {
    name = {input.PickValueInArray({"^a", "^b", "a"})};
    if (input.ConsumeBool()) name.push_back(input.ConsumeRandomLengthString(3));
  }
  return frames::lock_list(type, flag, serial, names);
}

std::string plausible_request(FuzzedDataProvider& input) {
  if (input.ConsumeBool()) return lock_message(input);
  const auto type =
      input.PickValueInArray<uint8_t>({0x10, 0x11, 0x12, 0x13, 0x14, 0x15, 0x16, 0x17, 0x35, 0x22});
  Key key = Key::of(input.ConsumeBool() ? "a" : input.ConsumeRandomLengthString(40));
  size_t last_subscript = 0;
  for (int depth = input.ConsumeIntegralInRange(0, 3); depth > 0; --depth) {
    last_subscript = key.bytes.size();
    key.append(input.ConsumeRandomLengthString(1100));
  }
  if (type == 0x13) key.bytes.insert(key.bytes.size() - 1, "\x01");
  if (type == 0x16) key.append("");
  frames::ByteWriter body;
  body.raw(frames::key_block(type, key.bytes, last_subscript));
  return frames::frame(body.counted<uint16_t>(input.ConsumeRandomLengthString(60)).finish());
}

size_t reply_size(std::string_view replies) {
  return 2 + static_cast<uint8_t>(replies.at(0)) * size_t{256} + static_cast<uint8_t>(replies.at(1));
}

}  // namespace
}  // namespace larch::gnp

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace gnp = larch::gnp;
  larch::gateway::fuzz_translator(
      {gnp::make_translator, gnp::frames::hello(1), gnp::plausible_request, gnp::reply_size}, {data, size});
  return 0;
}
