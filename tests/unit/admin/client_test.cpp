#include "admin/client.h"

#include <future>

#include "unit/net/fixture.h"

namespace larch::admin {
namespace {

struct PromptServer final : wire::Endpoint {
  PromptServer(net::Loop& loop, net::NetworkOptions options) : network(loop, std::move(options)) {
    network.serve(*this);
  }

  void on_open(Instant /*now*/, wire::ConnectionId /*connection*/, wire::Role /*peer*/) override {}
  void on_message(Instant /*now*/, wire::ConnectionId connection, wire::Message&& message) override {
    if (std::holds_alternative<wire::Introduction>(message)) return;
    network.send(connection, wire::AdminReply{std::get<wire::AdminCall>(message).tag, Status::ok, "{}"});
  }
  void on_close(Instant /*now*/, wire::ConnectionId /*connection*/, const std::string& /*reason*/) override {}
  Instant poll(Instant /*now*/) override { return kNever; }

  net::Network network;
};

using AdminClient = net::NetworkFixture;

// Loopback has no distance, so two silent addresses make the dial take half a second, and the server stands
// still for the round trips that would follow.
TEST_F(AdminClient, ASurveyWaitsLongerForAServerThatIsFarAway) {
  PromptServer server(loop_, as(wire::Role::server, "server-1"));
  const net::DeafPort silent(/*is_full=*/true);
  const std::vector<net::HostPort> addresses{
      silent.where, silent.where, {"127.0.0.1", server.network.listen_tcp("127.0.0.1:0")}};
  Client client({{{1}, "far:1"}}, as(wire::Role::admin, "admin").tls,
                [addresses](const net::HostPort& /*name*/) { return std::vector(addresses); });
  auto survey = std::async(std::launch::async, [&] { return client.survey(); });
  survey.wait_for(1200ms);
  run_until([&] { return survey.wait_for(0s) == std::future_status::ready; });
  EXPECT_EQ(survey.get().at(0).body, "{}");
}

}  // namespace
}  // namespace larch::admin
