#include <atomic>
#include <future>

#include "unit/net/fixture.h"

namespace larch::net {
namespace {

using testing::HasSubstr;
using wire::Role;

class Dialling : public NetworkFixture {
 protected:
  NetworkOptions agent_with(LookUp look_up) const {
    NetworkOptions options = as(Role::agent, "agent");
    options.look_up = std::move(look_up);
    return options;
  }
  bool opens(Recorder& client, const std::string& address) {
    return client.opened.contains(connect(client, address));
  }

  Recorder server{loop_, as(Role::server, "server-1")};
  const HostPort live = parse_address(listen(server));
  std::promise<void> test_ends;  // Its destruction ends the wait.
  const std::shared_future<void> for_ever = test_ends.get_future().share();
};

TEST_F(Dialling, ASlowNameDelaysNoOther) {
  Recorder client(loop_, agent_with([live = live, for_ever = for_ever](const HostPort& name) {
                    if (name.host == "slow") for_ever.wait();
                    return std::vector{live};
                  }));
  const auto slow = client.network.dial("slow:1");
  EXPECT_TRUE(opens(client, "quick:1"));
  EXPECT_FALSE(client.opened.contains(slow));
}

TEST_F(Dialling, ANameKeepsItsAddressesWhileItsLookupsFailOrHang) {
  const auto calls = std::make_shared<std::atomic<int>>();
  Recorder client(loop_, agent_with([live = live, for_ever = for_ever, calls](const HostPort& /*name*/) {
                    const int call = ++*calls;
                    if (call == 2) throw std::runtime_error("no name server");
                    if (call > 2) for_ever.wait();
                    return std::vector{live};
                  }));
  for (int dial = 0; dial < 5; ++dial) EXPECT_TRUE(opens(client, "server:1"));
  EXPECT_LE(*calls, 3);
}

TEST_F(Dialling, AnUnknownNameFailsWithTheCause) {
  Recorder client(loop_, agent_with([](const HostPort& /*name*/) -> std::vector<HostPort> {
                    throw std::runtime_error("no such host");
                  }));
  EXPECT_THAT(client.closed[connect(client, "nowhere:1")], HasSubstr("no such host"));
}

TEST_F(Dialling, ASilentFirstAddressGivesWayToTheSecondInTheSameDial) {
  const DeafPort silent(/*is_full=*/true);
  Recorder client(loop_,
                  agent_with([both = std::vector{silent.where, live}](const HostPort&) { return both; }));
  EXPECT_TRUE(opens(client, "server:1"));
}

TEST_F(Dialling, AnAddressThatConnectsAndSaysNothingGoesLast) {
  const DeafPort mute(/*is_full=*/false);
  NetworkOptions options =
      agent_with([both = std::vector{mute.where, live}](const HostPort&) { return both; });
  options.handshake_timeout = 2s;
  Recorder client(loop_, options);
  EXPECT_THAT(client.closed[connect(client, "server:1")], HasSubstr("handshake timed out"));
  EXPECT_TRUE(opens(client, "server:1"));
}

}  // namespace
}  // namespace larch::net
