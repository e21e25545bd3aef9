// packet-link HOSTS PACKET_NS DELAY_NS: joins the TUN devices link0, link1, ..., whose addresses end in 1, 2,
// ... Every host but the first has one queue for its packets in and out, as behind a tunnel in software. Each
// line of input is answered with the count of each host's packets so far.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <iostream>
#include <map>
#include <mutex>
#include <string>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr size_t kLastByteOfDestination = 19;  // In an IPv4 header.
constexpr auto kLongestQueue = 1s;

class Host {
 public:
  Host(size_t number, Clock::duration packet_time) : packet_time_(packet_time) {
    ifreq request{};
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    ("link" + std::to_string(number)).copy(request.ifr_name, IFNAMSIZ - 1);
    if (ioctl(device_, TUNSETIFF, &request) != 0)
      throw std::system_error(errno, std::generic_category(), "TUN");
  }

  void send_for_ever(std::deque<Host>& hosts, Clock::duration delay) {
    for (std::array<char, 65536> space{};;) {
      const ssize_t size = read(device_, space.data(), space.size());
      if (size <= static_cast<ssize_t>(kLastByteOfDestination) || space[0] >> 4 != 4) continue;
      const size_t to = static_cast<uint8_t>(space[kLastByteOfDestination]) - 1;
      const Clock::time_point now = Clock::now();
      if (to < hosts.size()) hosts[to].accept(now, queue(now) + delay, std::string(space.data(), size));
    }
  }

  [[noreturn]] void receive_for_ever() {
    prctl(PR_SET_TIMERSLACK, 1);
    for (;;) {
      std::unique_lock lock(mutex_);
      while (arriving_.empty() || arriving_.begin()->first > Clock::now()) {
        earlier_.wait_until(
            lock, arriving_.empty() ? Clock::now() + 1s : Clock::time_point(arriving_.begin()->first));
      }
      const std::string packet = std::move(arriving_.extract(arriving_.begin()).mapped());
      lock.unlock();
      [[maybe_unused]] const ssize_t lost_if_negative = write(device_, packet.data(), packet.size());
    }
  }

  uint64_t packets() {
    const std::lock_guard lock(mutex_);
    return packets_;
  }

 private:
  // How long a packet spends in this host's queue.
  Clock::duration queue(Clock::time_point now) {
    const std::lock_guard lock(mutex_);
    ++packets_;
    busy_until_ = std::min(std::max(busy_until_, now) + packet_time_, now + kLongestQueue);
    return busy_until_ - now;
  }

  void accept(Clock::time_point now, Clock::duration so_far, std::string packet) {
    const Clock::duration here = queue(now);
    if (here >= kLongestQueue || so_far >= kLongestQueue) return;
    const std::lock_guard lock(mutex_);
    if (const auto added = arriving_.emplace(now + so_far + here, std::move(packet));
        added == arriving_.begin())
      earlier_.notify_one();
  }

  const int device_ = open("/dev/net/tun", O_RDWR | O_CLOEXEC);
  const Clock::duration packet_time_;
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable earlier_;
  std::multimap<Clock::time_point, std::string> arriving_;
  Clock::time_point busy_until_;
  uint64_t packets_ = 0;
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("usage: packet-link HOSTS PACKET_NS DELAY_NS");
  const std::chrono::nanoseconds packet_time(std::stol(argv[2]));
  const std::chrono::nanoseconds delay(std::stol(argv[3]));
  std::deque<Host> hosts;
  while (hosts.size() < std::stoul(argv[1]))
    hosts.emplace_back(hosts.size(), hosts.empty() ? 0ns : packet_time);
  for (Host& host : hosts) {
    std::thread([&] { host.send_for_ever(hosts, delay); }).detach();
    std::thread([&] { host.receive_for_ever(); }).detach();
  }
  for (std::string line; std::getline(std::cin, line); std::cout << std::endl) {
    for (Host& host : hosts) std::cout << host.packets() << ' ';
  }
  _exit(0);
} catch (const std::exception& error) {
  std::cerr << "packet-link: " << error.what() << '\n';
  return 1;
}
