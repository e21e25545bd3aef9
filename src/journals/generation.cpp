#include "journals/generation.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <system_error>
#include <utility>

#include "journals/database.h"

namespace larch::journals {
namespace {

// Each ends with the mark of a little-endian machine.
constexpr std::array<std::string_view, 2> kLabels{"GDSJNL28\1", "YDBJNL45\1"};
constexpr size_t kHeaderBytes = 1624;
constexpr size_t kFirstRecord = 64 << 10;
constexpr size_t kBytesPerRead = 256 << 10;

// None if it can't be read from here by that name.
std::optional<uint32_t> salt_of(const std::string& path) {
  try {
    return Generation(path).header().salt;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace

Generation::Generation(std::string path)
    : path_(std::move(path)), file_(open(path_.c_str(), O_RDONLY | O_CLOEXEC)), offset_(kFirstRecord) {
  if (!file_) throw std::system_error(errno, std::generic_category(), path_);
  read_header();
}

void Generation::fail(std::string_view cause) const {
  throw std::runtime_error(fmt::format("{}: {}", path_, cause));
}

// Turning journaling off leaves no mark in a journal that nobody has open.
bool Generation::is_left_behind() const {
  const std::optional<Database> database = Database::at(header_.database);
  if (has_ended_ && header_.is_retired) return true;
  if (!database) return false;
  if (has_ended_ && database->next_number > header_.end_number) return true;
  if (has_ended_ && !database->is_in_use) {  // Another file may have taken the database's place.
    return database->next_number < header_.end_number ||
           (!database->is_journaled && database->created > header_.created);
  }
  // After a failed write or a crash, the site drops a journal without closing it.
  return !database->is_journaled || salt_of(database->journal).value_or(header_.salt) != header_.salt;
}

bool Generation::is_at(const std::string& path) const {
  struct stat named {};
  struct stat opened {};
  return stat(path.c_str(), &named) == 0 && fstat(file_.get(), &opened) == 0 &&
         named.st_dev == opened.st_dev && named.st_ino == opened.st_ino;
}

std::string Generation::read_at(uint64_t offset, size_t bytes) const {
  std::string read(bytes, '\0');
  const ssize_t count = pread(file_.get(), read.data(), bytes, static_cast<off_t>(offset));
  if (count < 0) throw std::system_error(errno, std::generic_category(), path_);
  read.resize(count);
  return read;
}

void Generation::read_header() {
  const std::string bytes = read_at(0, kHeaderBytes);
  if (bytes.size() < kHeaderBytes || bytes.substr(3, 3) != "JNL") fail("it is no journal of GT.M or YottaDB");
  if (std::ranges::count(kLabels, bytes.substr(0, kLabels[0].size())) == 0)
    fail("its format is not that of GT.M V7.0 or YottaDB r2.0x on a little-endian machine");
  if (number_at<uint32_t>(bytes, 1096) != 0) fail("it is encrypted");
  if (number_at<uint32_t>(bytes, 244) != 0)
    throw Recovered(path_ +
                    ": a recovery has undone some of its updates, so load the site again, into a new cluster "
                    "and from a later backup");
  const auto name_at = [&](size_t offset) { return std::string(bytes.substr(offset, 256).c_str()); };
  header_ = {.created = Time(number_at<int64_t>(bytes, 192)),
             .first_number = number_at<uint64_t>(bytes, 208),
             .end_number = number_at<uint64_t>(bytes, 216),
             .sure_bytes = number_at<uint32_t>(bytes, 240),
             .salt = number_at<uint32_t>(bytes, 316),
             .is_open = number_at<uint32_t>(bytes, 252) != 0,
             .is_retired = number_at<uint32_t>(bytes, 1620) != 0,
             .database = name_at(328),
             .previous = name_at(584)};
}

void Generation::refill() {
  read_header();  // First, so that what it vouches for has been written.
  buffer_offset_ = offset_;
  buffer_ = read_at(offset_, kBytesPerRead);
  if (buffer_.size() == kBytesPerRead && claimed_size(buffer_) > kBytesPerRead)
    buffer_ = read_at(offset_, claimed_size(buffer_));
}

// The site pads each write with whatever is in its buffer, old records too. Only their checksums tell.
std::string_view Generation::next_in_buffer() {
  const auto record_at = [this](uint64_t offset) {
    return first_record(std::string_view(buffer_).substr(offset - buffer_offset_));
  };
  const auto is_sound = [&](uint64_t offset) {
    const std::string_view record = record_at(offset);
    return !record.empty() && has_right_checksum(record, offset, header_.salt);
  };
  for (;;) {
    const std::string_view record = record_at(offset_);
    if (record.empty()) return {};
    const uint64_t end = offset_ + record.size();
    // A process that is killed as it closes the file leaves an end in the middle.
    if (!is_filler(record) && !(ends_file(record) && is_sound(end))) return is_sound(offset_) ? record : "";
    if (is_mistyped_update(record, offset_, header_.salt)) return {};
    offset_ = end;
  }
}

// Filler isn't checked, so it may have been old padding, over which the site has since written records. Once
// a sound record has been seen at `to`, all before it is final.
bool Generation::has_only_filler(uint64_t from, uint64_t to) const {
  while (from < to) {
    const std::string start = read_at(from, sizeof(uint32_t));
    if (claimed_size(start) == 0 || !(is_filler(start) || ends_file(start))) return false;
    from += claimed_size(start);
  }
  return from == to;
}

std::string_view Generation::next_in_file() {
  std::string_view record = next_in_buffer();
  if (!record.empty() && !ends_file(record)) return record;
  do {
    refill();
    record = next_in_buffer();
  } while (record.empty() && offset_ > buffer_offset_);
  return record;
}

// The record that ends a file is never passed, since the next process to open the file writes over it.
std::string_view Generation::await_record() {
  const uint64_t start = offset_;
  std::string_view record = next_in_file();
  while (!record.empty() && !has_only_filler(start, offset_)) {
    buffer_offset_ = offset_ = start;
    buffer_.clear();
    record = next_in_file();
  }
  has_ended_ = ends_file(record) && !header_.is_open && offset_ >= header_.sure_bytes;
  if (!record.empty() && !ends_file(record)) return record;
  // Only a second reading is sure, since the site writes over the records of a process killed in its commit.
  if (offset_ < header_.sure_bytes && std::exchange(doubted_offset_, offset_) == offset_)
    fail(fmt::format("it is damaged or cut short at byte {}", offset_));
  is_in_transaction_ = false;
  buffer_offset_ = offset_ = checked_offset_;
  buffer_.clear();
  return {};
}

std::optional<Record> Generation::next() {
  for (std::string_view bytes; !(bytes = await_record()).empty();) {
    offset_ += bytes.size();
    std::optional<Record> record = decode(bytes);
    if (record) is_in_transaction_ = record->kind == Record::Kind::part;
    if (!is_in_transaction_) checked_offset_ = offset_;
    if (record) return record;
  }
  return std::nullopt;
}

}  // namespace larch::journals
