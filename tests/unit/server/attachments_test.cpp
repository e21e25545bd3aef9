#include "server/leader/attachments.h"

#include <gtest/gtest.h>

#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

class Crowding : public testing::Test {
 protected:
  // What the agent on that connection is told along with a heartbeat's reply.
  std::vector<wire::Message> told(LinkId link, uint64_t connection) {
    transport.sent.clear();
    attachments.tell_if_crowded({}, link);
    attachments.send(link, wire::HeartbeatReply{});
    transport.sent[{connection}].pop_back();
    return transport.sent[{connection}];
  }

  ScriptedTransport transport;
  const Options options{};
  Attachments attachments{transport, options, {1}};
};

TEST_F(Crowding, AnAgentHearsOfItAtFirstAndAtEachChange) {
  const LinkId link = attachments.attach({{1}}, 1);
  EXPECT_FALSE(std::get<wire::Crowded>(told(link, 1).at(0)).is_crowded);
  attachments.set_wait_for_packet(5ms);
  EXPECT_TRUE(std::get<wire::Crowded>(told(link, 1).at(0)).is_crowded);
  EXPECT_TRUE(told(link, 1).empty());
}

TEST_F(Crowding, IsNotToldThroughAFollower) {
  attachments.set_wait_for_packet(5ms);
  EXPECT_TRUE(told(attachments.attach({{2}, channel_base({2}) + 1}, 1), 2).empty());
}

}  // namespace
}  // namespace larch::server
