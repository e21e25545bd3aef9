#include "storage/log/kept_log.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

#include "base/check.h"
#include "base/log.h"

namespace larch::storage {
namespace fs = std::filesystem;
namespace {

constexpr const char* kExtension = ".kept";
constexpr size_t kMostOpened = 4;

std::optional<Passed> passed_in(const Path& file) {
  Passed passed;
  char dash = 0;
  std::istringstream name(file.stem());
  name >> passed.segment >> dash >> passed.first.value >> dash >> passed.last.value >> dash >> passed.end;
  return name && file.extension() == kExtension ? std::optional(passed) : std::nullopt;
}

}  // namespace

struct KeptLog::Opened {
  Opened(const Path& path, const Passed& part) : passed(part), segment(path) {
    std::string buffer;
    const std::string_view bytes = segment.read({0, passed.end}, buffer);
    const uint64_t end = parse_frames(bytes, segment.header().salt, [&](Frame frame, Extent at) {
      frame.start = {passed.first - 1};
      index.add(frame, passed.segment, at);
    });
    // A frame that is missing may have voided some of these.
    if (end != passed.end || segment.header().number != passed.segment) throw Damaged("it ends too soon");
  }

  const Passed passed;
  const Segment segment;
  LogIndex index;
};

KeptLog::KeptLog(Path folder, Spare& spare) : folder_(std::move(folder)), spare_(spare) {
  std::error_code reported_by_the_log;
  for (const auto& file : fs::directory_iterator(folder_, reported_by_the_log)) {
    const std::optional<Passed> passed = passed_in(file);
    if (!passed) continue;
    std::error_code deleted;
    const Kept kept{*passed, file.file_size(deleted), FileAge(file.last_write_time(deleted))};
    if (!deleted) bytes_ += kept_.emplace_back(kept).bytes;
  }
  std::ranges::sort(kept_, {}, [](const Kept& kept) { return kept.passed.segment; });
}

void KeptLog::delete_all_in(const Path& folder) {
  std::error_code reported_by_the_log;
  for (const Path& file : fs::directory_iterator(folder, reported_by_the_log)) {
    if (passed_in(file)) fs::remove(file);
  }
}

Path KeptLog::path_of(const Passed& passed) const {
  return folder_ / fmt::format("{:012}-{}-{}-{}{}", passed.segment, passed.first.value, passed.last.value,
                               passed.end, kExtension);
}

void KeptLog::add(const Passed& passed, uint64_t bytes) {
  const MutexLock lock(mutex_);
  spare_.move_away(Segment::path_of(folder_, passed.segment), path_of(passed));
  kept_.push_back({passed, bytes});
  bytes_ += bytes;
}

void KeptLog::trim(uint64_t most_bytes, size_t most_reused, Instant now) {
  const MutexLock lock(mutex_);
  while (!kept_.empty() && (bytes_ > most_bytes || kept_.front().age.at_least(now) > kLongest))
    drop(kept_.begin(), most_reused);
}

void KeptLog::drop(const std::deque<Kept>::iterator& kept, size_t most_reused) {
  std::erase_if(opened_, [&](const auto& opened) { return opened->passed.segment == kept->passed.segment; });
  spare_.retire(path_of(kept->passed), most_reused);
  LARCH_CHECK(bytes_ >= kept->bytes);
  bytes_ -= kept->bytes;
  kept_.erase(kept);
}

Duration KeptLog::age() {
  const MutexLock lock(mutex_);
  return kept_.empty() ? 0s : kept_.front().age.apparent();
}

std::optional<Passed> KeptLog::find(Index index) {
  const MutexLock lock(mutex_);
  const auto found =
      std::ranges::lower_bound(kept_, index, {}, [](const Kept& kept) { return kept.passed.last; });
  return found != kept_.end() && found->passed.has(index) ? std::optional(found->passed) : std::nullopt;
}

std::shared_ptr<const KeptLog::Opened> KeptLog::open(const Passed& passed) {
  MutexLock lock(mutex_);
  for (const auto& opened : opened_) {
    if (opened->passed == passed) return opened;
  }
  lock.unlock();
  std::shared_ptr<const Opened> opened;
  try {
    opened = std::make_shared<Opened>(Segment::path_of(folder_, passed.segment), passed);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    // It has been renamed, and perhaps only after more of it had passed.
    opened = std::make_shared<Opened>(path_of(find(passed.first).value_or(passed)), passed);
  }
  lock.lock();
  if (opened_.size() == kMostOpened) opened_.pop_front();
  return opened_.emplace_back(std::move(opened));
}

std::vector<consensus::Entry> KeptLog::read(const Passed& passed, Index first, Index last,
                                            uint64_t most_bytes) {
  std::string rot;
  try {
    const std::shared_ptr<const Opened> opened = open(passed);
    last = std::min(last, passed.last);
    const std::vector<LogIndex::Run> runs = opened->index.locate(first, last, most_bytes);
    if (runs.empty()) throw Damaged("it lacks entries that its name promises");
    return entries_in(opened->segment.read(extent_of(runs)), opened->segment.header().salt, runs, first,
                      last);
  } catch (const Damaged& damage) {
    rot = damage.what();
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::io_error && error.code() != std::errc::no_such_file_or_directory) throw;
    if (error.code() == std::errc::io_error) rot = error.what();  // An operator may delete any.
  }
  const MutexLock lock(mutex_);
  // Else it is not yet kept, or its file has been reused meanwhile.
  if (const auto found = std::ranges::find(kept_, passed, &Kept::passed); found != kept_.end()) {
    drop(found, /*most_reused=*/0);
    if (rot.empty()) return {};
    log::warning("{} is damaged, and is dropped: {}. Other servers keep those entries too",
                 path_of(passed).string(), rot);
    ++rotten_;
  }
  return {};
}

}  // namespace larch::storage
