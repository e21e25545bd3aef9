#include "storage/log/segment.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <charconv>
#include <cstring>
#include <thread>

#include "base/check.h"
#include "storage/files/bad_sectors.h"
#include "storage/files/stop.h"

namespace larch::storage {
namespace fs = std::filesystem;
namespace {

constexpr uint64_t kFirstSegmentBytes = 1 << 20;
constexpr uint64_t kFillStepBytes = 256 << 10;  // Short enough that a sync never waits long behind one.
constexpr std::string_view kRetired = "retired";
constexpr Duration kBetweenFillSteps = 8ms;

File open_uncached(const Path& path, int flags) {
  File file = open_direct(path, flags);
  file.forget_cached();  // Where O_DIRECT is ignored the page cache will do, but not what an earlier start
                         // left.
  return file;
}

void write_blocks(SyncWriter& writer, const File& file, uint64_t offset, std::string_view head,
                  std::string_view rest) {
  std::string storage;
  Blocks blocks(head.size() + rest.size(), storage);
  std::copy(rest.begin(), rest.end(), std::copy(head.begin(), head.end(), blocks.data()));
  writer.write_and_sync(file, offset, blocks.view());
}

}  // namespace

Segment::Segment(const Path& path)
    : file_(open_uncached(path, O_RDWR)),
      size_(file_.size()),
      header_(parse_header(minding_sectors(path, [this] {
        return read({0, kBlockBytes});
      }))) {}

std::shared_ptr<Segment> Segment::begin(const Path& spare, const SegmentHeader& header) {
  const File file = open_uncached(spare, O_WRONLY);
  SyncWriter blocking;
  write_blocks(blocking, file, 0, encode_header(header), {});
  const Path path = path_of(spare.parent_path(), header.number);
  rename_durably(spare, path);
  return std::make_shared<Segment>(path);
}

Path Segment::path_of(const Path& folder, uint64_t number) {
  return folder / fmt::format("{:012}.log", number);
}

std::optional<uint64_t> Segment::number_in(const Path& path) {
  const std::string name = path.filename();
  uint64_t number = 0;
  const auto parsed = std::from_chars(name.data(), name.data() + name.size(), number);
  return parsed.ec == std::errc() && std::string_view(parsed.ptr) == ".log" ? std::optional(number)
                                                                            : std::nullopt;
}

std::string Segment::read(Extent extent) const {
  std::string buffer;
  return std::string(read(extent, buffer));
}

std::string_view Segment::read(Extent extent, std::string& buffer) const {
  return read_direct(file_, extent.offset, extent.size, buffer);
}

void Segment::resume(uint64_t end) {
  LARCH_CHECK(end >= kBlockBytes);  // The first block is the header's.
  end_ = end;
  last_block_ = read({round_down(end), end - round_down(end)});
  file_.sync();
}

Extent Segment::append_and_sync(const Frame& frame, SyncWriter& writer) {
  LARCH_CHECK(round_down(end_) + last_block_.size() == end_);  // Else it would overwrite synced frames.
  const std::string bytes = encode_frame(frame, header_.salt, end_);
  write_blocks(writer, file_, round_down(end_), last_block_, bytes);
  const Extent extent{end_, bytes.size()};
  end_ = extent.end();
  const size_t in_last_block = end_ - round_down(end_);
  if (in_last_block <= bytes.size()) last_block_.clear();
  last_block_.append(bytes, bytes.size() - std::min(in_last_block, bytes.size()));
  return extent;
}

Spare::Spare(const Path& folder, uint64_t full_size)
    : path_(folder / "spare"), full_size_(round_up(full_size)), chores_({.name = "larch-log-spare"}) {
  std::error_code reported_by_the_log;
  for (const auto& file : fs::directory_iterator(folder, reported_by_the_log)) {
    if (file.path().filename().string().starts_with(kRetired)) retired_.push_back(file);
  }
}

Path Spare::make_first() {
  fill(std::min(kFirstSegmentBytes, full_size_), {});
  return path_;
}

std::optional<Path> Spare::take() { return ready_.exchange(false) ? std::optional(path_) : std::nullopt; }

void Spare::prepare(uint64_t current_size) {
  hurried_ = false;
  chores_.submit([this, size = std::min(2 * round_up(current_size), full_size_)] {
    or_stop(path_.parent_path(), [&] {
      for (; !retired_.empty() && !fs::exists(path_); retired_.pop_back()) {
        if (fs::exists(retired_.back())) fs::rename(retired_.back(), path_);
      }
      fill(size, kBetweenFillSteps);
    });
    ready_ = true;
  });
}

// Segments leave in order and durably, since a hole among them would look like damage.
void Spare::retire(const Path& segment, size_t most_kept) {
  chores_.submit([this, segment, most_kept] {
    or_stop(path_.parent_path(), [&] {
      const Path retired = path_.parent_path() / fmt::format("{}-{}", kRetired, segment.stem().string());
      try {
        rename_durably(segment, retired);
      } catch (const std::system_error& error) {
        if (error.code() == std::errc::no_such_file_or_directory)
          return;  // An operator may delete kept ones.
        throw;
      }
      retired_.push_back(retired);
      for (; retired_.size() > most_kept; retired_.erase(retired_.begin())) fs::remove(retired_.front());
    });
  });
}

void Spare::move_away(const Path& segment, const Path& to) {
  chores_.submit([segment, to] { or_stop(to.parent_path(), [&] { rename_durably(segment, to); }); });
}

void Spare::fill(uint64_t size, Duration pause) {
  const File file = open_uncached(path_, O_WRONLY | O_CREAT);
  std::string storage;
  const Blocks zeros(kFillStepBytes, storage);
  for (uint64_t offset = round_down(file.size()); offset < size; offset += kFillStepBytes) {
    file.write(offset, zeros.view().substr(0, size - offset));
    if (hurried_ || offset + kFillStepBytes >= size) break;
    std::this_thread::sleep_for(pause);
  }
  file.sync();
}

}  // namespace larch::storage
