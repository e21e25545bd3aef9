#include "fuzz/translator.h"
#include "gateway/omi/translator.h"
#include "unit/gateways/omi_messages.h"

namespace larch::omi {
namespace {

std::string plausible_request(FuzzedDataProvider& input) {
  const auto type = input.ConsumeIntegralInRange<uint8_t>(1, 34);
  if (type == 1) return messages::connect();
  std::vector<std::string> parts{input.ConsumeBool() ? "^a" : input.ConsumeRandomLengthString(40)};
  for (int depth = input.ConsumeIntegralInRange(0, 7); depth > 0; --depth) {
    parts.push_back(input.ConsumeRandomLengthString(255));
  }
  messages::ByteWriter fields;
  if (type >= 10 && type <= 14) fields.number<uint8_t>(0);
  if (type >= 10 && type <= 31) fields.raw(messages::reference(parts));
  if (type >= 10 && type <= 12) fields.counted<uint16_t>(input.ConsumeRandomLengthString(60));
  if (type == 11 || type == 12) fields.number<uint32_t>(input.ConsumeIntegral<uint32_t>());
  if (type == 11 || type == 14) fields.counted<uint8_t>(input.ConsumeRandomLengthString(60));
  if (type >= 30 && type <= 32) fields.counted<uint8_t>(input.ConsumeRandomLengthString(1));
  return messages::request(type, fields.finish());
}

size_t reply_size(std::string_view replies) {
  return 4 + size_t{gateway::ByteReader(replies).number<uint32_t>()};
}

}  // namespace
}  // namespace larch::omi

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace omi = larch::omi;
  larch::gateway::fuzz_translator(
      {omi::make_translator, omi::messages::connect(), omi::plausible_request, omi::reply_size},
      {data, size});
  return 0;
}
