#include "daemon/machine_watch.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "base/log.h"
#include "base/threads/workers.h"

namespace larch::server {
namespace {

// Shorter than the time for which a follower that has heard a leader votes for nobody.
constexpr Duration kPeriod = 100ms;
constexpr Duration kFreeingPeriod = 5s;
constexpr Duration kTrimPeriod = 3s;
constexpr Duration kTimeToBeginScan = 5s;
constexpr int kRestartFailedExitCode = 75;  // EX_TEMPFAIL

}  // namespace

void start_again(std::string_view why) {
  log::warning("{}: starting again", why);
  log::flush();
  std::vector<std::string> words;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  for (const auto& open : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(open.path().filename());
    if (descriptor > STDERR_FILENO) ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
  ::execv(std::filesystem::read_symlink("/proc/self/exe").c_str(), argv.data());
  ::execv("/proc/self/exe", argv.data());  // A new package has replaced the file.
  std::_Exit(kRestartFailedExitCode);
}

MachineWatch::MachineWatch(net::Loop& loop, storage::DataFolder& folder, consensus::Raft& raft)
    : loop_(loop), folder_(folder), raft_(raft), thread_([this](const std::stop_token& stop) {
        adopt_thread({.name = "machine-watch"});
        for (; !stop.stop_requested(); std::this_thread::sleep_for(kPeriod)) {
          if (!folder_.witness().still_counts(storage::OutsideClocks::read()))
            return loop_.post([] {
              start_again(
                  "the clocks show that this machine stood still, and it may have been put back to a "
                  "snapshot");
            });
          check_space();
          check_store();
        }
      }) {}

// The loop looks for itself, since a rebuild may replace the store first.
void MachineWatch::check_store() {
  const bool is_flawed = folder_.store()->is_flawed();
  if (std::exchange(store_is_flawed_, is_flawed) || is_flawed)
    loop_.post([&raft = raft_, &folder = folder_] { raft.set_store_flawed(folder.store()->is_flawed()); });
}

void MachineWatch::check_space() {
  const std::shared_ptr<storage::RocksStore> store = folder_.store();
  const storage::DiskSpace space = store->space();
  const bool is_short = space.is_short(short_of_space_);
  // Seldom enough that the disk has freed what was dropped the last time.
  if (space.is_tight() || BootClock::now() >= next_trim_) {
    next_trim_ = BootClock::now() + kTrimPeriod;
    const uint64_t room =
        space.room_for_held_log(folder_.log().bytes_on_disk() + folder_.log().kept().bytes());
    loop_.post([&raft = raft_, room] { raft.set_room_for_held_log(room); });
    folder_.log().trim_kept(folder_.is_arbiters() ? 0
                                                  : space.room_for_kept_log(folder_.log().kept().bytes()));
  }
  store->compact_one_at_a_time(space.is_tight());
  store->set_short_of_space(is_short);
  if (std::exchange(short_of_space_, is_short) != is_short) {
    loop_.post([&raft = raft_, is_short] { raft.set_short_of_space(is_short); });
    if (is_short) {
      log::warning("the disk is nearly full: {} MiB are free, and {} MiB are kept in reserve",
                   space.free >> 20, space.reserve() >> 20);
    } else {
      log::info("the disk has room again");
    }
  }
  if (is_short) store->revoke_views_that_eat_the_reserve();
  if (is_short && BootClock::now() >= next_freeing_) {
    next_freeing_ = BootClock::now() + kFreeingPeriod;
    store->free_space();
  }
  if (space.is_tight() && BootClock::now() >= next_look_at_scans_) {
    next_look_at_scans_ = BootClock::now() + kTimeToBeginScan;
    store->revoke_idle_scans();
  }
}

}  // namespace larch::server
