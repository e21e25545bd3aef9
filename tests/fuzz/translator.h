#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <array>

#include "unit/gateways/fake_cluster.h"

namespace larch::gateway {

struct FuzzedProtocol {
  MakeTranslator make_translator;
  std::string greeting;
  // A request that is likely to be valid, so that the fuzzer reaches the states behind the parser.
  std::string (*plausible_request)(FuzzedDataProvider& input);
  // The size of the first reply, going by its length field.
  size_t (*reply_size)(std::string_view replies);
};

// Two connections get raw bytes, plausible requests and damaged ones, among timers and expiries. Every reply
// must be whole, and nothing malformed may reach the tree.
inline void fuzz_translator(const FuzzedProtocol& protocol, FuzzedDataProvider input) {
  FakeCluster cluster;
  std::array<FakePeer, 2> peers{FakePeer(cluster, protocol.make_translator),
                                FakePeer(cluster, protocol.make_translator)};
  for (FakePeer& peer : peers) {
    if (input.ConsumeIntegral<uint8_t>() != 0xff) peer.exchange(protocol.greeting);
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
      cluster.deadlocked = input.ConsumeBool();
      if (input.ConsumeIntegral<uint8_t>() == 0xff && !peer.sessions.empty())
        cluster.expire(*peer.sessions[0]);
    } else {
      std::string request = protocol.plausible_request(input);
      if (action == 4)
        request[input.ConsumeIntegralInRange<size_t>(0, request.size() - 1)] = input.ConsumeIntegral<char>();
      peer.translator->on_bytes(request);
    }
    if (input.ConsumeBool()) cluster.run();
  }
  cluster.run();
  for (const FakePeer& peer : peers) {
    for (std::string_view rest = peer.sent; !rest.empty(); rest.remove_prefix(protocol.reply_size(rest))) {
      LARCH_CHECK(protocol.reply_size(rest) <= rest.size());
    }
  }
  for (const auto& node : cluster.tree) check(Read(Get{Key{node.first}}));
}

}  // namespace larch::gateway
