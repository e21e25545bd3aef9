#include "gtm/setup/agent.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "net/network.h"

namespace larch::gtm {
namespace {

constexpr Duration kDialAgainAfter = 50ms;

class Caller final : public wire::Endpoint {
 public:
  Caller(net::Loop& loop, wire::Transport& transport, std::string address)
      : loop_(loop), transport_(transport), address_(std::move(address)) {}

  const std::optional<std::string>& cluster() const { return cluster_; }

  void on_open(Instant /*now*/, wire::ConnectionId /*connection*/, wire::Role /*peer*/) override {}
  void on_message(Instant /*now*/, wire::ConnectionId /*connection*/, wire::Message&& message) override {
    if (const auto* greeting = std::get_if<wire::Greeting>(&message)) {
      cluster_ = greeting->cluster;
      loop_.stop();
    }
  }
  void on_close(Instant now, wire::ConnectionId /*connection*/, const std::string& /*reason*/) override {
    dial_at_ = now + kDialAgainAfter;
  }
  Instant poll(Instant now) override {
    if (now < dial_at_) return dial_at_;
    transport_.dial(address_);
    return dial_at_ = kNever;
  }

 private:
  net::Loop& loop_;
  wire::Transport& transport_;
  const std::string address_;
  Instant dial_at_;
  std::optional<std::string> cluster_;
};

}  // namespace

void check_admitted(const std::filesystem::path& agent) {
  if (::faccessat(AT_FDCWD, agent.c_str(), W_OK, AT_EACCESS) != 0 && errno == EACCES)
    throw std::system_error(errno, std::generic_category(), "this user may not use " + agent.string());
}

std::optional<std::string> ask_for_cluster(const std::filesystem::path& agent, Duration patience) {
  check_admitted(agent);
  net::Loop loop({.spin = 0s});
  net::Network network(loop);
  Caller caller(loop, network, agent);
  network.serve(caller);
  loop.after(patience, [&] { loop.stop(); });
  loop.run();
  return caller.cluster();
}

}  // namespace larch::gtm
