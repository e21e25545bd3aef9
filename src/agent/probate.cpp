#include "agent/probate.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <deque>
#include <map>
#include <thread>

#include "base/codec.h"
#include "base/log.h"
#include "net/loop.h"
#include "net/network.h"
#include "usage/trail.h"

namespace larch::agent {
namespace {

namespace fs = std::filesystem;
using WallClock = std::chrono::system_clock;

constexpr Duration kLookEvery = 200ms;
constexpr int kRestPerLook = 50;  // Each process with --reopen has a will all its life.
// Any user of the socket can put anything there.
constexpr off_t kLargestWill = 256 << 20;
constexpr size_t kMostBytesInVisit = 2 * usage::Trail::kExactBytes;
constexpr size_t kBytesInPing = 128 << 10;  // And one more visit.
constexpr size_t kMostWillsAtOnce = 1024;
constexpr Duration kPatienceWithPing = 10s;  // It doubles.
constexpr Duration kLockedWithin = 1min;     // Of its making, and until then it is empty.
constexpr Duration kTickOfTrail = 1s;        // A chart that is touched again so soon is not noted again.

struct DatedVisit {
  usage::Visit visit;
  std::chrono::microseconds first{};
  std::chrono::microseconds last{};
  size_t bytes = 0;
};

std::chrono::microseconds time_of_day() {
  return std::chrono::floor<std::chrono::microseconds>(WallClock::now().time_since_epoch());
}

// None while its process lives.
std::optional<std::string> read_if_unlocked(const fs::path& will) {
  const net::Descriptor file(::open(will.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (!file || ::flock(file.get(), LOCK_SH | LOCK_NB) != 0 || ::fstat(file.get(), &status) != 0 ||
      !S_ISREG(status.st_mode))
    return std::nullopt;
  if (status.st_size == 0 && time_of_day() - std::chrono::seconds(status.st_ctime) < kLockedWithin)
    return std::nullopt;
  std::string bytes(std::min(status.st_size, kLargestWill), '\0');
  if (std::cmp_not_equal(::read(file.get(), bytes.data(), bytes.size()), bytes.size())) return std::nullopt;
  return bytes;
}

bool make_folder(const fs::path& folder, unsigned socket_mode) {
  const mode_t writers = socket_mode & (S_IWGRP | S_IWOTH);
  std::error_code seen_below;
  fs::create_directories(folder.parent_path(), seen_below);
  ::mkdir(folder.c_str(), S_IRWXU);
  struct stat status {};
  return ::lstat(folder.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == ::geteuid() &&
         ::chmod(folder.c_str(), S_ISVTX | S_IRWXU | writers | writers >> 1) == 0;
}

}  // namespace

class Probate::Shell final : wire::Endpoint {
 public:
  Shell(const fs::path& socket, fs::path folder) : socket_(socket), folder_(std::move(folder)) {
    network_.serve(*this);
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "probate");
      loop_.run();
    });
  }
  ~Shell() override {
    loop_.stop();
    thread_.join();
  }

 private:
  void on_open(Instant /*now*/, wire::ConnectionId /*connection*/, wire::Role /*peer*/) override {
    due_ = {};
  }
  void on_close(Instant now, wire::ConnectionId /*connection*/, const std::string& /*reason*/) override {
    connection_ = {};
    due_ = now + kLookEvery;
  }
  void on_message(Instant /*now*/, wire::ConnectionId /*connection*/, wire::Message&& message) override {
    const auto* pong = std::get_if<wire::Pong>(&message);
    if (pong != nullptr && pong->tag == tag_) {
      ++tag_;
      dead_.erase(dead_.begin(), dead_.begin() + dead_sent_);
      visits_.erase(visits_.begin(), visits_.begin() + visits_sent_);
    } else if (std::holds_alternative<wire::Resend>(message)) {
      network_.send(connection_, message);
    } else {
      return;
    }
    patience_ = kPatienceWithPing;
    due_ = {};
  }

  Instant poll(Instant now) override {
    if (now < due_) return due_;
    if (visits_.empty() && dead_.empty()) look();
    if (visits_.empty() && dead_.empty()) {
      if (connection_) network_.close(std::exchange(connection_, {}));
      return due_ = now + std::max(kLookEvery, (BootClock::now() - now) * kRestPerLook);
    }
    if (!connection_) {
      connection_ = network_.dial(socket_);
      return due_ = kNever;
    }
    network_.send(connection_, next_ping());
    return due_ = now + std::exchange(patience_, std::min(2 * patience_, usage::Trail::kLongestPatience));
  }

  // Those that were taken have been logged.
  void look() {
    std::error_code gone;
    for (const fs::path& will : std::exchange(taken_, {})) fs::remove(will, gone);
    for (fs::directory_iterator next(folder_, gone), end; next != end; next.increment(gone)) {
      const std::optional<std::string> bytes = read_if_unlocked(next->path());
      if (!bytes) continue;
      take(usage::clauses_in(*bytes));
      taken_.push_back(next->path());
      if (taken_.size() == kMostWillsAtOnce || bytes->size() > kBytesInPing) return;
    }
  }

  // A visit comes out as its session would have sent it, so that it counts as a repeat if that did.
  void take(std::vector<usage::Clause> clauses) {
    std::map<std::pair<SessionId, uint64_t>, DatedVisit> visits;
    for (usage::Clause& clause : clauses) {
      if (clause.silent.id) dead_.push_back(clause.silent);
      if (!clause.noted.session) continue;
      const std::vector<usage::Touch> touches = std::exchange(clause.noted.touches, {});
      const auto written = std::clamp(clause.written, 0us, time_of_day());
      DatedVisit& dated =
          visits.try_emplace({clause.noted.session, clause.noted.number}, DatedVisit{clause.noted, written})
              .first->second;
      dated.last = written;
      dated.visit.touches.insert(dated.visit.touches.end(), touches.begin(), touches.end());
      dated.bytes += codec::size_of(touches);
      if (dated.bytes < kMostBytesInVisit) continue;
      visits_.push_back(dated);
      dated.visit.touches.clear();
      dated.bytes = 0;
    }
    for (auto& [name, dated] : visits) visits_.push_back(std::move(dated));
  }

  // Each copy has the same contents, and its ages as of now.
  wire::Ping next_ping() {
    wire::Ping ping{.tag = tag_};
    dead_sent_ = std::min<ptrdiff_t>(std::ssize(dead_), wire::kMaxSessionsInPing);
    ping.dead.value.assign(dead_.begin(), dead_.begin() + dead_sent_);
    visits_sent_ = 0;
    for (size_t bytes = 0; visits_sent_ < std::ssize(visits_) && bytes < kBytesInPing; ++visits_sent_) {
      DatedVisit& dated = visits_[visits_sent_];
      dated.visit.began_ago = time_of_day() - dated.first;
      dated.visit.ended_ago = time_of_day() - dated.last - kTickOfTrail;
      ping.visits.value.encoded.push_back(codec::encode(dated.visit));
      bytes += dated.bytes + codec::size_of(dated.visit.owner) + sizeof dated;
    }
    return ping;
  }

  const std::string socket_;
  const fs::path folder_;
  net::Loop loop_{{.spin = {}}};
  net::Network network_{loop_, {}};
  wire::ConnectionId connection_;
  Instant due_;  // For the next look, dial or ping.

  std::vector<fs::path> taken_;
  std::deque<DatedVisit> visits_;
  std::vector<wire::Credentials> dead_;
  // Of the one ping that is unanswered.
  wire::PingId tag_{1};
  ptrdiff_t visits_sent_ = 0;
  ptrdiff_t dead_sent_ = 0;
  Duration patience_ = kPatienceWithPing;
  std::thread thread_;
};

Probate::Probate(const fs::path& socket, unsigned socket_mode) {
  fs::path folder = fs::absolute(usage::folder_of_wills(socket));
  if (make_folder(folder, socket_mode)) {
    shell_ = std::make_unique<Shell>(socket, std::move(folder));
  } else {
    log::warning("can't make {} a folder of this user's, so a killed program's last reads go unrecorded",
                 folder.string());
  }
}

Probate::~Probate() = default;

}  // namespace larch::agent
