#include "bench/trip.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <asio/connect.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <thread>

#include "bench/random.h"
#include "net/address.h"

namespace larch::bench {
namespace {

using asio::ip::tcp;
using Message = std::array<char, 96>;

constexpr off_t kBlockBytes = 4096;
constexpr off_t kBlocks = 1024;
// Over all parts. Enough for a median, and too few to load a disk.
constexpr int kTripsPerSecond = 50;
constexpr int kMostProbingParts = 25;

tcp::resolver::results_type look_up(asio::io_context& context, const std::string& address) {
  const net::HostPort where = net::parse_address(address);
  return tcp::resolver(context).resolve(where.host, std::to_string(where.port));
}

void write_and_sync(int file, std::string_view bytes, off_t at) {
  if (pwrite(file, bytes.data(), bytes.size(), at) != std::ssize(bytes) || fdatasync(file) != 0)
    throw std::system_error(errno, std::generic_category(), "can't write the scratch file");
}

// Over blocks that were written before, which is the quickest that a sync can be.
void answer(tcp::socket socket, int file) try {
  static std::atomic<off_t> next_block = 0;
  socket.set_option(tcp::no_delay(true));
  for (std::string block(kBlockBytes, '\0');;) {
    const auto message = asio::buffer(block, sizeof(Message));
    asio::read(socket, message);
    write_and_sync(file, block, next_block++ % kBlocks * kBlockBytes);
    asio::write(socket, message);
  }
} catch (const std::system_error& error) {
  if (error.code() != asio::error::eof) fmt::print(stderr, "{}\n", error.what());
}

}  // namespace

void serve_trips(const std::string& address, const std::string& folder) {
  const int file = open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600);
  if (file < 0) throw std::system_error(errno, std::generic_category(), "can't make a file in " + folder);
  write_and_sync(file, std::string(kBlocks * kBlockBytes, '\0'), 0);
  asio::io_context context;
  tcp::acceptor acceptor(context, look_up(context, address).begin()->endpoint());
  for (;;) std::thread(answer, acceptor.accept(), file).detach();
}

struct TripProbe::Servers {
  asio::io_context context;
  std::vector<tcp::socket> sockets;

  Duration trip() {
    Message message{};
    const Instant began = BootClock::now();
    for (tcp::socket& socket : sockets) asio::write(socket, asio::buffer(message));
    for (tcp::socket& socket : sockets) asio::read(socket, asio::buffer(message));
    return BootClock::now() - began;
  }
  // Wakes a probe that waits for a server that has fallen silent.
  void hang_up() {
    for (tcp::socket& socket : sockets) shutdown(socket.native_handle(), SHUT_RDWR);
  }
};

TripProbe::TripProbe(const RunOptions& options) {
  if (options.trip_servers.empty() || options.part.number >= kMostProbingParts) return;
  gap_ = Duration(1s) * std::min(options.part.count, kMostProbingParts) / kTripsPerSecond;
  servers_ = std::make_unique<Servers>();
  for (const std::string& address : options.trip_servers) {
    tcp::socket& socket = servers_->sockets.emplace_back(servers_->context);
    asio::error_code error;
    asio::connect(socket, look_up(servers_->context, address), error);
    if (error) throw std::system_error(error, "can't reach the trip server at " + address);
    socket.set_option(tcp::no_delay(true));
  }
}

TripProbe::~TripProbe() {
  if (servers_) servers_->hang_up();
}

void TripProbe::start(const Schedule& schedule) {
  if (!servers_) return;
  trips_ = std::async(std::launch::async, [this, schedule] {
    Histogram trips;
    Random random(BootClock::now().time_since_epoch().count());
    try {
      for (Instant due = schedule.from; due < schedule.end;) {
        std::this_thread::sleep_for(due - BootClock::now());
        trips.record(servers_->trip());
        due = BootClock::now() + duration_of(seconds_in(gap_) * (0.5 + random.fraction()));
      }
    } catch (const std::system_error& error) {
      if (BootClock::now() < schedule.end) fmt::print(stderr, "a trip server is lost: {}\n", error.what());
    }
    return trips;
  });
}

void TripProbe::add_to(Report& report) {
  if (!trips_.valid()) return;
  servers_->hang_up();
  report[Wait::trip].merge(trips_.get());
}

}  // namespace larch::bench
