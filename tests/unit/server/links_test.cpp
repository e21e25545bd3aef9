#include "server/leader/links.h"

#include <gtest/gtest.h>

#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

class Crowding : public testing::Test {
 protected:
  // What the agent on that connection is told along with a heartbeat's reply.
  std::vector<wire::Message> told(LinkId link, uint64_t connection) {
    transport.sent.clear();
    links.tell_if_crowded({}, link);
    links.send(link, wire::HeartbeatReply{});
    transport.sent[{connection}].pop_back();
    return transport.sent[{connection}];
  }

  ScriptedTransport transport;
  const Options options{};
  Links links{transport, options, {1}};
};

TEST_F(Crowding, AnAgentHearsOfItAtFirstAndAtEachChange) {
  const LinkId link = links.attach({{1}}, 1);
  EXPECT_FALSE(std::get<wire::Crowded>(told(link, 1).at(0)).is_crowded);
  links.set_wait_for_packet(5ms);
  EXPECT_TRUE(std::get<wire::Crowded>(told(link, 1).at(0)).is_crowded);
  EXPECT_TRUE(told(link, 1).empty());
}

TEST_F(Crowding, IsNotToldThroughAFollower) {
  links.set_wait_for_packet(5ms);
  EXPECT_TRUE(told(links.attach({{2}, channel_base({2}) + 1}, 1), 2).empty());
}

}  // namespace
}  // namespace larch::server
