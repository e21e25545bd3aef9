#include "driver.h"

namespace larch::state {
namespace {

struct Labels : testing::Test {
  void raise() { driver.apply({{kAttachment, RaiseFormat{kNewestFormat}}}); }
  std::string label() { return driver.machine().sessions({}).at(0).owner.label.value; }
  void ping(const wire::Credentials& session, RequestNumber after, const std::string& text) {
    driver.ask<wire::Pong>(wire::Ping{.labels = {{{session, after, text}}}});
  }
  wire::Request request(const Client& client, const std::string& text, uint64_t ahead = 1) {
    wire::Request request = client.request(Set{Key::of("A"), "1"}, ahead);
    request.label = {text};
    return request;
  }

  Driver driver;
};

TEST_F(Labels, OnlyTheNextRequestChangesOneAndItOutlastsARestart) {
  raise();
  Client client = driver.open();
  const wire::Request first = request(client, "ada");
  driver.apply({{kAttachment, request(client, "early", 2)}});
  EXPECT_EQ(label(), "");
  driver.apply({{kAttachment, first}});
  EXPECT_EQ(label(), "ada");
  driver.apply({{kAttachment, request(client, std::string(100, 'g'), 2)}, {kAttachment, first}});
  driver.restart();
  EXPECT_EQ(label(), std::string(wire::kMaxLabelBytes, 'g'));
}

TEST_F(Labels, APingThatIsOvertakenOrLacksTheSecretChangesNone) {
  raise();
  Client client = driver.open();
  ping(client.credentials, {}, "ada");
  EXPECT_EQ(label(), "ada");
  driver.apply({{kAttachment, request(client, "grace")}});
  ping(client.credentials, {}, "ada");
  ping({client.id(), client.credentials.secret + 1}, {1}, "another");
  EXPECT_EQ(label(), "grace");
}

TEST_F(Labels, AnOlderFormatKeepsNone) {
  driver.apply({{kAttachment, RaiseFormat{kFormat7}}});
  Client client = driver.open();
  driver.apply({{kAttachment, request(client, "ada")}});
  EXPECT_EQ(label(), "");
  raise();
  ping(client.credentials, {1}, "ada");
  EXPECT_EQ(label(), "ada");
}

}  // namespace
}  // namespace larch::state
