#include "config/config.h"

#include <gmock/gmock.h>

namespace larch::config {
namespace {

using testing::HasSubstr;

constexpr std::string_view kSmallest = R"(certificates = "certs"
[[server]]
id = 1
address = "db1:7400"
data = "/var/lib/larch"
)";

std::string complaint_about(const std::string& text) {
  try {
    parse(text, "/etc/larch.toml");
    return "none";
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

TEST(Config, DefaultsAreSafeAndPathsStartAtTheFile) {
  const Config config = parse(kSmallest, "/etc/larch/larch.toml");
  EXPECT_EQ(config.server_tls(ServerId{1}).identity, "/etc/larch/certs/server-1.pem");
  EXPECT_EQ(config.server(ServerId{1}).listen, "db1:7400");
  EXPECT_FALSE(config.agent.omi_port);
  EXPECT_EQ(config.agent.socket_mode, 0660);
  EXPECT_THROW(config.server(ServerId{2}), std::runtime_error);
}

TEST(Config, AMistakeNamesItsLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> mistakes = {
      {"adress = 'x'", ":6: unknown setting `adress`"},
      {"metrics = 'db1'", ":6: `metrics`: \"db1\" is not HOST:PORT"},
      {"metrics = 9400", ":6: `metrics`: expected text"},
      {"metrics = ", ":6: "},
      {"[[server]]\nid = 2", ":6: `address`: this setting is missing"},
      {"[[server]]\nid = 1\naddress = 'b:1'\ndata = 'd'", ":7: `id`: another server"},
      {"[[server]]\nid = 2\naddress = 'db1:7400'\ndata = 'd'", ":8: `address`: another server"},
      {"[agent]\ncache = '12 bananas'", ":7: `cache`: \"12 bananas\" is not a size"},
      {"[agent]\ncache = '99999999999TiB'", ":7: `cache`"},
      {"[agent]\nomi = 70000", ":7: `omi`: expected a whole number from 1 to 65535"},
      {"[agent]\nsocket_mode = '999'", ":7: `socket_mode`"},
  };
  for (const auto& [addition, complaint] : mistakes) {
    EXPECT_THAT(complaint_about(std::string(kSmallest) + addition), HasSubstr("/etc/larch.toml" + complaint));
  }
}

TEST(Config, TheWitnessCannotBeInADataFolder) {
  EXPECT_THAT(complaint_about("witness = '/var/lib/larch/w'\n" + std::string(kSmallest)),
              HasSubstr(":1: `witness`"));
  EXPECT_EQ(complaint_about("witness = '/var/lib/larch-w'\n" + std::string(kSmallest)), "none");
}

TEST(Config, WhatIsWrittenReadsBack) {
  Config config = parse(kSmallest, "/odd \"folder\"/larch.toml");
  config.memory_bytes = parse_size("3GiB");
  config.packet_budget = 20'000;
  config.require_encryption = true;
  config.audit = {{Key::of("PAT"), Key::of("LAB", "Jos\xe9")}, std::chrono::days(30)};
  config.agent = {.socket = "/a'b", .socket_mode = 0600, .cache_bytes = 0, .omi_port = 7};
  const Config copy = parse(to_toml(config), "/elsewhere/larch.toml");
  EXPECT_EQ(copy.certificates, config.certificates);
  EXPECT_EQ(copy.memory_bytes, uint64_t{3} << 30);
  EXPECT_EQ(copy.packet_budget, 20'000);
  EXPECT_TRUE(copy.require_encryption);
  EXPECT_EQ(copy.agent.omi_port, 7);
  EXPECT_EQ(copy.audit, config.audit);
  EXPECT_EQ(to_toml(copy), to_toml(config));
}

}  // namespace
}  // namespace larch::config
