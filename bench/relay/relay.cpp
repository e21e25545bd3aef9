// delay-relay: forwards loopback TCP ports, and holds every byte for a fixed time in each direction.
// A sleeping thread wakes tens of microseconds late, so a thread that holds bytes polls instead. Give each a
// core.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <asio.hpp>
#include <csignal>
#include <deque>
#include <list>
#include <thread>

namespace {

using asio::ip::tcp;
using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr size_t kMostHeldBytes = 8 << 20;  // In one direction of a connection. Then it stops reading.
constexpr size_t kPacketBytes = 1500;
constexpr auto kPollAfterLastByte = 20ms;

class Direction;

// One thread's events, and the bytes that it holds in the order in which they fall due.
class Lane {
 public:
  Lane(Clock::duration delay, Clock::duration per_byte) : delay_(delay), per_byte_(per_byte) {}

  asio::io_context& context() { return context_; }
  // No bytes stand for the end of the stream.
  void hold(std::shared_ptr<Direction> direction, std::string bytes, Clock::time_point sent) {
    const Clock::time_point due = sent + delay_;
    held_.insert(std::ranges::upper_bound(held_, due, {}, &Held::due),
                 {due, std::move(direction), std::move(bytes)});
  }
  Clock::duration per_byte() const { return per_byte_; }  // Towards a client.
  void run();

 private:
  struct Held {
    Clock::time_point due;
    std::shared_ptr<Direction> direction;
    std::string bytes;
  };

  Clock::duration delay_;
  Clock::duration per_byte_;
  asio::io_context context_{1};
  std::deque<Held> held_;
};

class Direction : public std::enable_shared_from_this<Direction> {
 public:
  Direction(Lane& lane, std::shared_ptr<tcp::socket> from, std::shared_ptr<tcp::socket> to,
            Clock::duration per_byte)
      : lane_(lane), from_(std::move(from)), to_(std::move(to)), per_byte_(per_byte) {}

  void read() {
    paused_ = unwritten_ >= kMostHeldBytes;
    if (paused_) return;
    from_->async_read_some(asio::buffer(chunk_, per_byte_ > 0s ? kPacketBytes : chunk_.size()),
                           [this, self = shared_from_this()](asio::error_code error, size_t size) {
                             unwritten_ += size;
                             sent_until_ =
                                 std::max(sent_until_, Clock::now()) + per_byte_ * static_cast<int64_t>(size);
                             lane_.hold(self, std::string(chunk_.data(), size), sent_until_);
                             if (!error) read();
                           });
  }

  void release(const std::string& bytes) {
    ended_ = bytes.empty();
    due_ += bytes;
    if (writing_.empty()) write();
  }

 private:
  void write() {
    writing_ = std::exchange(due_, {});
    if (writing_.empty()) {
      asio::error_code already_closed;
      if (ended_) to_->shutdown(tcp::socket::shutdown_send, already_closed);
      return;
    }
    // After an error the bytes are dropped, and the other direction sees the connection end.
    asio::async_write(*to_, asio::buffer(writing_),
                      [this, self = shared_from_this()](asio::error_code, size_t) {
                        unwritten_ -= writing_.size();
                        if (paused_) read();
                        write();
                      });
  }

  Lane& lane_;
  std::shared_ptr<tcp::socket> from_;
  std::shared_ptr<tcp::socket> to_;
  Clock::duration per_byte_;
  std::array<char, 65536> chunk_{};
  std::string due_;
  std::string writing_;
  Clock::time_point sent_until_;
  size_t unwritten_ = 0;
  bool paused_ = false;
  bool ended_ = false;
};

void Lane::run() {
  const auto work = asio::make_work_guard(context_);
  for (Clock::time_point last_byte;;) {
    if (held_.empty() && Clock::now() > last_byte + kPollAfterLastByte) context_.run_one();
    context_.poll_one();
    for (; !held_.empty() && held_.front().due <= Clock::now(); held_.pop_front()) {
      last_byte = held_.front().due;
      held_.front().direction->release(held_.front().bytes);
    }
  }
}

void join(Lane& lane, tcp::socket accepted, uint16_t port) {
  const auto client = std::make_shared<tcp::socket>(std::move(accepted));
  const auto server = std::make_shared<tcp::socket>(lane.context());
  server->async_connect({asio::ip::address_v4::loopback(), port},
                        [&lane, client, server](asio::error_code error) {
                          if (error) return;
                          for (const auto& socket : {client, server})
                            socket->set_option(tcp::no_delay(true), error);
                          std::make_shared<Direction>(lane, client, server, 0s)->read();
                          std::make_shared<Direction>(lane, server, client, lane.per_byte())->read();
                        });
}

// Gives connections to the lanes in turn.
void accept(tcp::acceptor& acceptor, uint16_t port, std::deque<Lane>& lanes, size_t& turn) {
  Lane& lane = lanes[turn++ % lanes.size()];
  acceptor.async_accept(lane.context(), [&, port](asio::error_code error, tcp::socket socket) {
    if (!error) join(lane, std::move(socket), port);
    accept(acceptor, port, lanes, turn);
  });
}

int run(int argc, char** argv) {
  CLI::App app("Forward loopback ports with a delay.", "delay-relay");
  int64_t delay_us = 1000;
  int64_t kbit = 0;
  size_t threads = 1;
  std::vector<std::pair<uint16_t, uint16_t>> routes;
  app.add_option("--delay-us", delay_us, "In each direction")->check(CLI::Range(0, 10'000'000));
  app.add_option("--kbit", kbit, "A second, towards each client, or 0")->check(CLI::NonNegativeNumber);
  app.add_option("--threads", threads)->check(CLI::Range(1, 256));
  app.add_option("--route", routes, "The port to listen on, and the port to forward to")->required();
  CLI11_PARSE(app, argc, argv)

  std::deque<Lane> lanes;
  while (lanes.size() < threads)
    lanes.emplace_back(std::chrono::microseconds(delay_us), kbit > 0 ? 8'000'000ns / kbit : 0ns);
  asio::io_context listening;
  std::list<tcp::acceptor> acceptors;
  size_t turn = 0;
  for (const auto& [from, to] : routes) {
    accept(acceptors.emplace_back(listening, tcp::endpoint(asio::ip::address_v4::loopback(), from)), to,
           lanes, turn);
  }
  for (Lane& lane : lanes) std::thread([&lane] { lane.run(); }).detach();
  listening.run();
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    return run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "delay-relay: %s\n", error.what());
    return 1;
  }
}
