#pragma once

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <filesystem>
#include <functional>
#include <map>

#include "net/network.h"
#include "net/tls/authority.h"

namespace larch::net {

// An Endpoint with its own Network, which remembers what happened to it.
struct Recorder final : wire::Endpoint {
  explicit Recorder(Loop& loop, NetworkOptions options = {}) : network(loop, std::move(options)) {
    network.serve(*this);
  }

  void on_open(Instant /*now*/, wire::ConnectionId connection, wire::Role peer) override {
    opened[connection] = peer;
    latest = connection;
  }
  void on_message(Instant /*now*/, wire::ConnectionId /*connection*/, wire::Message&& message) override {
    if (auto* frame = std::get_if<wire::RaftFrame>(&message)) texts.push_back(std::move(frame->message));
  }
  void on_close(Instant /*now*/, wire::ConnectionId connection, const std::string& reason) override {
    closed[connection] = reason;
  }
  Instant poll(Instant /*now*/) override { return kNever; }

  void say(wire::ConnectionId connection, std::string text) {
    network.send(connection, wire::RaftFrame{std::move(text)});
  }

  Network network;
  std::map<wire::ConnectionId, wire::Role> opened;
  std::map<wire::ConnectionId, std::string> closed;
  wire::ConnectionId latest;
  std::vector<std::string> texts;
};

// A loopback port whose connections nobody accepts.
class DeafPort {
 public:
  // Once its queue is full, the kernel doesn't even answer.
  explicit DeafPort(bool is_full) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    EXPECT_EQ(bind(listener_.get(), generic, size), 0);
    EXPECT_EQ(::listen(listener_.get(), is_full ? 0 : 8), 0);
    EXPECT_EQ(getsockname(listener_.get(), generic, &size), 0);
    EXPECT_TRUE(!is_full || ::connect(filler_.get(), generic, size) == 0);
    where = {"127.0.0.1", ntohs(address.sin_port)};
  }

  HostPort where;

 private:
  Descriptor listener_{socket(AF_INET, SOCK_STREAM, 0)};
  Descriptor filler_{socket(AF_INET, SOCK_STREAM, 0)};
};

class NetworkFixture : public testing::Test, Loop::Poller {
 protected:
  NetworkFixture() {
    std::string pattern = std::filesystem::temp_directory_path() / "larch-net-XXXXXX";
    folder_ = mkdtemp(pattern.data());
  }
  ~NetworkFixture() override { std::filesystem::remove_all(folder_); }

  // Makes the certificate anew, and the cluster's authority if there is none.
  TlsFiles certify(wire::Role role, const std::string& name, const std::string& cluster = "ours",
                   std::chrono::days life = std::chrono::days(30)) const {
    const AuthorityFiles authority{folder_ / (cluster + ".pem"), folder_ / (cluster + ".key")};
    if (!exists(authority.key)) make_authority(authority, std::chrono::days(3650));
    TlsFiles files{authority.certificate, folder_ / (name + ".pem")};
    issue_certificate(authority, role, name, life, files.identity);
    return files;
  }
  NetworkOptions as(wire::Role role, const std::string& name, const std::string& cluster = "ours") const {
    return {.tls = std::make_shared<Tls>(certify(role, name, cluster))};
  }

  static std::string listen(Recorder& server) {
    return "127.0.0.1:" + std::to_string(server.network.listen_tcp("127.0.0.1:0"));
  }
  std::string socket_path() const { return folder_ / "agent.sock"; }

  // Returns whether the condition came true.
  bool run_until(std::function<bool()> condition, Duration patience = 60s) {
    condition_ = std::move(condition);
    deadline_ = BootClock::now() + patience;
    loop_.add(*this);
    loop_.run();
    loop_.remove(*this);
    return condition_();
  }

  wire::ConnectionId connect(Recorder& client, const std::string& address) {
    const auto connection = client.network.dial(address);
    run_until([&] { return client.opened.contains(connection) || client.closed.contains(connection); });
    return connection;
  }

  std::filesystem::path folder_;
  Loop loop_;

 private:
  Instant poll(Instant now) override {
    if (deadline_ == kNever) return kNever;
    if (!condition_() && now < deadline_) return std::min(deadline_, now + 10ms);
    deadline_ = kNever;
    loop_.stop();
    return kNever;
  }

  std::function<bool()> condition_;
  Instant deadline_;
};

}  // namespace larch::net
