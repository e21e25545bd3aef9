#include <fuzzer/FuzzedDataProvider.h>

#include <array>

#include "unit/gateways/fake_cluster.h"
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

// Two connections get raw bytes, plausible requests and damaged ones, among timers and expiries. Every reply
// must be whole, and nothing malformed may reach the tree.
void converse(FuzzedDataProvider input) {
  FakeCluster cluster;
  std::array<FakePeer, 2> peers{FakePeer(cluster), FakePeer(cluster)};
  for (FakePeer& peer : peers) {
    if (input.ConsumeIntegral<uint8_t>() != 0xff) peer.exchange(messages::connect());
  }
  while (input.remaining_bytes() > 0) {
    FakePeer& peer = peers.at(input.ConsumeIntegralInRange(0, 1));
    const int action = input.ConsumeIntegralInRange(0, 15);
    if (peer.closed) continue;
    if (action == 0) {
      peer.translator->on_bytes(input.ConsumeRandomLengthString());
    } else if (action == 2) {
      peer.advance(std::chrono::milliseconds(input.ConsumeIntegralInRange(0, 11000)));
    } else if (action == 3) {
      cluster.cached = input.ConsumeBool();
      if (input.ConsumeIntegral<uint8_t>() == 0xff && !peer.sessions.empty())
        cluster.expire(*peer.sessions[0]);
    } else {
      std::string request = plausible_request(input);
      if (action == 4)
        request[input.ConsumeIntegralInRange<size_t>(0, request.size() - 1)] = input.ConsumeIntegral<char>();
      peer.translator->on_bytes(request);
    }
    if (input.ConsumeBool()) cluster.run();
  }
  cluster.run();
  for (const FakePeer& peer : peers) {
    for (std::string_view rest = peer.sent; !rest.empty(); rest.remove_prefix(reply_size(rest))) {
      LARCH_CHECK(reply_size(rest) <= rest.size());
    }
  }
  for (const auto& node : cluster.tree) check(Read(Get{Key{node.first}}));
}

}  // namespace
}  // namespace larch::omi

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  larch::omi::converse({data, size});
  return 0;
}
