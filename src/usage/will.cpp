#include "usage/will.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/codec.h"
#include "base/log.h"
#include "base/random.h"

namespace larch::usage {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostJoinedWills = 4;  // In an outage none is settled, and each takes a descriptor.

// A cached read is no cancellation point, and leaves errno alone.
class Unnoticed {
 public:
  Unnoticed() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancels_); }
  ~Unnoticed() {
    ::pthread_setcancelstate(cancels_, nullptr);
    errno = errno_;
  }
  Unnoticed(const Unnoticed&) = delete;
  Unnoticed& operator=(const Unnoticed&) = delete;

 private:
  int cancels_ = 0;
  const int errno_ = errno;
};

void complain_of(const fs::path& will) {
  static std::atomic<bool> has_complained = false;
  const std::string cause = std::generic_category().message(errno);
  if (!has_complained.exchange(true))
    log::warning("can't write in {}: {}. If this process is killed, its last reads go unrecorded",
                 will.parent_path().string(), cause);
}

}  // namespace

fs::path folder_of_wills(const fs::path& socket) {
  std::error_code absent;
  return (fs::is_symlink(socket, absent) ? fs::weakly_canonical(socket, absent) : socket).string() + ".wills";
}

// The agent may be another user, so anybody can read it who knows its name. Only the agent can list those.
Will::Will(const fs::path& folder)
    : path_(folder / fmt::format("{:016x}{:016x}", random_number(), random_number())) {
  constexpr mode_t kReadable = 0444;
  file_ =
      net::Descriptor(::open(path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_EXCL | O_CLOEXEC, kReadable));
  if (file_ && ::fchmod(file_.get(), kReadable) == 0 && ::flock(file_.get(), LOCK_EX) == 0) return;
  complain_of(path_);
  file_ = {};
}

Will::~Will() {
  const Unnoticed quietly;
  if (!is_left_) ::unlink(path_.c_str());
  file_ = {};
}

void Will::Share::add(Clause clause) const {
  if (!will_ || !will_->file_) return;
  const Unnoticed quietly;
  clause.written =
      std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now().time_since_epoch());
  const std::string bytes = codec::encode(codec::encode(clause));
  if (std::cmp_not_equal(::write(will_->file_.get(), bytes.data(), bytes.size()), bytes.size()))
    complain_of(will_->path_);
}

void Wills::use_agent(const fs::path& socket) {
  const fs::path folder = folder_of_wills(socket);
  // An agent of 0.10.0 has none, and another user's would learn who reads what.
  struct stat of_socket {};
  struct stat of_folder {};
  const bool is_agents = ::stat(socket.c_str(), &of_socket) == 0 &&
                         ::lstat(folder.c_str(), &of_folder) == 0 &&
                         (of_folder.st_uid == of_socket.st_uid || of_folder.st_uid == 0);
  const MutexLock lock(mutex_);
  folder_ = is_agents ? folder : "";
  joined_.clear();
}

Will::Share Wills::make() {
  const Unnoticed quietly;
  const MutexLock lock(mutex_);
  return folder_.empty() ? Will::Share() : Will::Share(std::make_shared<Will>(folder_));
}

Will::Share Wills::join() {
  const Unnoticed quietly;
  const MutexLock lock(mutex_);
  if (folder_.empty()) return {};
  std::shared_ptr<Will> will = joined_.empty() ? nullptr : joined_.back().lock();
  std::erase_if(joined_, [](const auto& each) { return each.expired(); });
  if (!will || (wants_another_ && joined_.size() < kMostJoinedWills))
    joined_.push_back(will = std::make_shared<Will>(folder_));
  wants_another_ = false;
  return Will::Share(std::move(will));
}

void Wills::on_tick() {
  const MutexLock lock(mutex_);
  wants_another_ = true;
}

std::vector<Clause> clauses_in(std::string_view file) {
  std::vector<Clause> clauses;
  try {
    for (codec::Decoder decoder(file); !decoder.done();) {
      const auto bytes = decoder.next<std::string>();
      if (bytes.size() > Clause::kMostBytes) break;
      clauses.push_back(codec::decode<Clause>(bytes));
    }
  } catch (const codec::Malformed&) {
    log::warning("a program left notes that can be read only in part");
  }
  return clauses;
}

}  // namespace larch::usage
