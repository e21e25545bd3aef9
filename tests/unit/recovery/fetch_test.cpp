#include "recovery/copy/fetch.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "net/tls/authority.h"
#include "net/tls/tls.h"
#include "unit/storage/scratch.h"

namespace larch::recovery {
namespace {

TEST(Fetch, WaitsForNoSourceWhileNoLeaderAnswers) {
  const net::Descriptor deaf(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  ASSERT_EQ(::bind(deaf.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(::getsockname(deaf.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
  const wire::ServerAddress leader{{1}, fmt::format("127.0.0.1:{}", ntohs(address.sin_port))};

  const storage::Scratch scratch;
  const net::AuthorityFiles authority{scratch / "ca.pem", scratch / "ca.key"};
  net::make_authority(authority, std::chrono::days(1));
  net::issue_certificate(authority, wire::Role::server, "server-2", std::chrono::days(1), scratch / "own.pem",
                         "");
  const auto tls = std::make_shared<net::Tls>(
      net::TlsFiles{.authority = authority.certificate, .identity = scratch / "own.pem"});
  storage::DataFolder folder(scratch / "data", {"cluster", {2}}, {.witness_folder = scratch.path()});
  Fetch::Memory memory;
  EXPECT_THAT(
      [&] {
        Fetch(folder, {leader.id, leader.address, {9}}, tls, memory, {}).copy_store([] { return Index{}; });
      },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("no leader")));
}

}  // namespace
}  // namespace larch::recovery
