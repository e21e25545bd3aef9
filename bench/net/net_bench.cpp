// Measures the transport alone: round trips, a stream, and a storm of handshakes.
#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "net/network.h"
#include "net/tls/authority.h"

namespace larch::net {
namespace {

namespace fs = std::filesystem;

constexpr Duration kSpin = 50us;
constexpr Duration kRunTime = 3s;

double microseconds(Duration span) { return std::chrono::duration<double, std::micro>(span).count(); }

struct Side : wire::Endpoint {
  Side(std::shared_ptr<Tls> tls, Duration spin, bool rings = false, size_t cores = 0)
      : loop({.spin = spin}), network(loop, {.tls = std::move(tls), .cores = cores, .offer_rings = rings}) {
    network.serve(*this);
  }
  void on_open(Instant /*now*/, wire::ConnectionId /*connection*/, wire::Role /*peer*/) override {}
  void on_message(Instant /*now*/, wire::ConnectionId connection, wire::Message&& message) override {
    network.send(connection, message);
  }
  void on_close(Instant /*now*/, wire::ConnectionId /*connection*/, const std::string& /*reason*/) override {}
  Instant poll(Instant /*now*/) override { return kNever; }

  Loop loop;
  Network network;
};

// Echoes on its own thread, and shakes hands on another.
struct Echo : Side {
  Echo(const std::shared_ptr<Tls>& tls, const fs::path& socket, Duration spin)
      : Side(tls, spin, /*rings=*/false, /*cores=*/1), address(socket) {
    if (tls) {
      address = fmt::format("127.0.0.1:{}", network.listen_tcp("127.0.0.1:0"));
    } else {
      network.listen_unix({.path = socket});
    }
    thread = std::thread([this] { loop.run(); });
  }
  ~Echo() override {
    loop.stop();
    thread.join();
  }

  std::string address;
  std::thread thread;
};

// Keeps `window` messages in flight. Its waits are round trips only if that is one.
struct Caller : Side {
  using Side::Side;

  void measure(const std::string& name, const std::string& address, size_t in_flight, size_t bytes) {
    window = in_flight;
    message = wire::RaftFrame{std::string(bytes, 'x')};
    network.dial(address);
    loop.run();
    std::ranges::sort(waits);
    fmt::print("{:<34} {:>9} messages/s", name, waits.size() / (kRunTime / 1s));
    if (window == 1) {
      fmt::print("  p50 {:.0f} us, p99 {:.0f} us, longest {:.0f} us", microseconds(waits[waits.size() / 2]),
                 microseconds(waits[waits.size() * 99 / 100]), microseconds(waits.back()));
    }
    fmt::print("\n");
  }
  void on_open(Instant now, wire::ConnectionId connection, wire::Role /*peer*/) override {
    for (size_t count = 0; count < window; ++count) network.send(connection, message);
    last = now;
    loop.after(kRunTime, [this] { loop.stop(); });
    on_start();
  }
  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& /*echo*/) override {
    waits.push_back(now - std::exchange(last, now));
    network.send(connection, message);
  }

  std::function<void()> on_start = [] {};
  size_t window = 0;
  wire::Message message;
  Instant last;
  std::vector<Duration> waits;
};

struct Storm : Side {
  static constexpr int kConnections = 1000;
  using Side::Side;

  void run(const std::string& address) {
    const Instant start = BootClock::now();
    for (int count = 0; count < kConnections; ++count) network.dial(address);
    loop.run();
    took = BootClock::now() - start;
  }
  void on_open(Instant /*now*/, wire::ConnectionId /*connection*/, wire::Role /*peer*/) override {
    if (++opened == kConnections) loop.stop();
  }
  void on_close(Instant /*now*/, wire::ConnectionId /*connection*/, const std::string& reason) override {
    throw std::runtime_error(reason);
  }

  int opened = 0;
  Duration took{};
};

void run(const fs::path& folder) {
  const AuthorityFiles authority{folder / "ca.pem", folder / "ca.key"};
  make_authority(authority, std::chrono::days(1));
  issue_certificate(authority, wire::Role::server, "server-1", std::chrono::days(1), folder / "own.pem");
  const auto new_tls = [&] {
    return std::make_shared<Tls>(TlsFiles{authority.certificate, folder / "own.pem"});
  };

  struct Way {
    std::string name;
    std::shared_ptr<Tls> tls;
    bool rings = false;
  };
  for (const Way& way : {Way{"Unix"}, Way{.name = "Rings", .rings = true}, Way{"TLS", new_tls()}}) {
    const auto measure = [&](const std::string& name, Duration spin, size_t window, size_t bytes) {
      const Echo echo(way.tls, folder / "socket", spin);
      Caller(way.tls, spin, way.rings).measure(way.name + ", " + name, echo.address, window, bytes);
    };
    measure("one at a time", {}, 1, 64);
    measure("one at a time, spinning", kSpin, 1, 64);
    measure("1,024 in flight", {}, 1024, 64);
    measure("1 MiB, 8 in flight", {}, 8, 1 << 20);
    measure("1 MiB, 8 in flight, spinning", kSpin, 8, 1 << 20);
  }

  const Echo echo(new_tls(), {}, {});
  Storm storm(new_tls(), {});
  std::thread stormer;
  Caller bystander(new_tls(), {});
  bystander.on_start = [&] { stormer = std::thread([&] { storm.run(echo.address); }); };
  bystander.measure("TLS, beside 1,000 handshakes", echo.address, 1, 64);
  stormer.join();
  fmt::print("The handshakes took {:.0f} ms.\n", microseconds(storm.took) / 1000);
}

}  // namespace
}  // namespace larch::net

int main() {
  std::string pattern = std::filesystem::temp_directory_path() / "larch-net-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) return 1;
  larch::net::run(pattern);
  std::filesystem::remove_all(pattern);
}
