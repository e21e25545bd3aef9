#include "feed/kept/files.h"

#include <fcntl.h>
#include <xxhash.h>
#include <zstd.h>

#include <cstring>

#include "base/check.h"
#include "storage/files/cipher.h"

namespace larch::feed {
namespace fs = std::filesystem;
namespace {

constexpr const char* kExtension = ".changes";
constexpr size_t kFullFrameBytes = 256 << 10;
constexpr size_t kMostFrameBytes = 4 << 20;        // Well beyond a full one and its last piece.
constexpr uint64_t kMostExpandedBytes = 32 << 20;  // Of one file.
constexpr Duration kLongestFile = 1h;              // So that a quiet cluster's changes grow old too.

struct Header {
  uint64_t checksum = 0;  // Of the rest of the frame.
  uint32_t stored = 0;
  uint32_t expanded = 0;
  Place through;
};
static_assert(sizeof(Header) == 40);

uint64_t checksum_of(std::string_view frame, Place after, uint64_t offset) {
  frame.remove_prefix(sizeof Header::checksum);
  return XXH3_64bits_withSeed(frame.data(), frame.size(), after.entry.value ^ (offset << 32));
}

// What a cipher vouches for besides the pieces.
std::string context_of(const Header& header, uint64_t offset) {
  return std::to_string(offset) + ' ' + std::to_string(header.expanded) + ' ' + codec::encode(header.through);
}

// None at the end, or at damage. It leaves the frame decrypted.
std::optional<Header> read_frame(const storage::File& file, const std::optional<storage::Cipher>& cipher,
                                 Place after, uint64_t offset, std::string& frame) {
  Header header;
  if (file.read_into(offset, {reinterpret_cast<char*>(&header), sizeof header}) < sizeof header ||
      std::max(header.stored, header.expanded) > kMostFrameBytes)
    return std::nullopt;
  frame.resize(sizeof header + header.stored);
  if (file.read_into(offset, frame) < frame.size() || checksum_of(frame, after, offset) != header.checksum)
    return std::nullopt;
  if (!cipher) return header;
  const auto clear =
      cipher->decrypt(std::string_view(frame).substr(sizeof header), context_of(header, offset));
  if (!clear) return std::nullopt;
  frame.replace(sizeof header, header.stored, *clear);
  return header;
}

template <auto kMake, auto kFree>
auto* context_of_thread() {
  thread_local const std::unique_ptr<std::remove_pointer_t<decltype(kMake())>, decltype(kFree)> context(
      kMake(), kFree);
  return context.get();
}

bool expand(const Header& header, std::string_view frame, std::string& pieces) {
  pieces.resize(header.expanded);
  return ZSTD_decompressDCtx(context_of_thread<ZSTD_createDCtx, ZSTD_freeDCtx>(), pieces.data(),
                             pieces.size(), &frame[sizeof header],
                             frame.size() - sizeof header) == pieces.size();
}

std::string frame_of(std::string_view pieces, Place through, Place after, uint64_t offset,
                     const std::optional<storage::Cipher>& cipher) {
  LARCH_CHECK(ZSTD_compressBound(pieces.size()) + storage::Cipher::kAddedBytes <= kMostFrameBytes);
  Header header{.expanded = static_cast<uint32_t>(pieces.size()), .through = through};
  std::string frame(sizeof header + ZSTD_compressBound(pieces.size()), '\0');
  const size_t stored =
      ZSTD_compressCCtx(context_of_thread<ZSTD_createCCtx, ZSTD_freeCCtx>(), &frame[sizeof header],
                        frame.size() - sizeof header, pieces.data(), pieces.size(), 1);
  LARCH_CHECK(ZSTD_isError(stored) == 0);
  frame.resize(sizeof header + stored);
  if (cipher)
    frame.replace(sizeof header, stored,
                  cipher->encrypt({&frame[sizeof header], stored}, context_of(header, offset)));
  header.stored = static_cast<uint32_t>(frame.size() - sizeof header);
  std::memcpy(frame.data(), &header, sizeof header);
  header.checksum = checksum_of(frame, after, offset);
  std::memcpy(frame.data(), &header, sizeof header);
  return frame;
}

}  // namespace

Place Segment::read(Place from, uint64_t& offset, const std::function<bool(const Piece&)>& visit) const {
  Place reached = after;
  std::optional<storage::File> file;
  std::string frame;
  std::string pieces;
  const std::optional<storage::Cipher> cipher = storage::Cipher::of(path);
  for (uint64_t at = offset;;) {
    std::optional<Header> header;
    try {
      if (!file) file = storage::File::raw(path, O_RDONLY);
      header = read_frame(*file, cipher, after, at, frame);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::io_error) throw;
    }
    if (!header || (header->through >= from && !expand(*header, frame, pieces))) return reached;
    offset = std::exchange(at, at + sizeof(Header) + header->stored);
    for (codec::Decoder decoder(pieces); !decoder.done();) {
      const auto piece = decoder.next<Piece>();
      if (next && piece.through.place > *next) return *next;
      if (piece.through.place >= from && !visit(piece)) return piece.through.place;
    }
    reached = header->through;
  }
}

Files::Files(storage::Path folder) : folder_(std::move(folder)) {
  if (!fs::exists(folder_)) return;
  for (const fs::directory_entry& file : fs::directory_iterator(folder_)) {
    if (file.path().extension() != kExtension) continue;
    try {
      const Listed found{parse_place(file.path().stem().string()), ++last_serial_, file.file_size(),
                         storage::FileAge(file.last_write_time())};
      bytes_ += listed_.emplace_back(found).bytes;
    } catch (const std::runtime_error&) {
      continue;  // It is somebody else's, or has just been deleted.
    }
  }
  std::ranges::sort(listed_, {}, &Listed::after);
}

storage::Path Files::path_of(Place after) const { return folder_ / (text_of(after) + kExtension); }

void Files::begin_after(Place place) {
  unwritten_.clear();
  MutexLock lock(mutex_);
  for (; !listed_.empty() && listed_.back().after >= place; lock.lock()) {
    const storage::Path replaced = path_of(listed_.back().after);
    bytes_ -= listed_.back().bytes;
    listed_.pop_back();
    lock.unlock();
    fs::remove(replaced);
  }
  lock.unlock();
  if (!fs::exists(folder_)) storage::make_folder(folder_);
  auto file =
      std::make_shared<const storage::File>(storage::File::raw(path_of(place), O_WRONLY | O_CREAT | O_TRUNC));
  storage::sync_folder(folder_);
  offset_ = expanded_ = 0;
  after_ = through_ = place;
  begun_ = BootClock::now();
  lock.lock();
  file_ = std::move(file);
  listed_.push_back({place, ++last_serial_});
}

void Files::add(const Piece& piece) {
  if (piece.through.place <= through_)
    throw OutOfOrder("the change " + text_of(piece.through.place) + " comes after " + text_of(through_));
  if (unwritten_.size() >= kFullFrameBytes) write();
  if (unwritten_.empty() && offset_ > 0 &&
      (offset_ >= kFileBytes || expanded_ >= kMostExpandedBytes ||
       BootClock::now() - begun_ > kLongestFile)) {
    sync();
    begin_after(through_);
  }
  codec::Encoder(unwritten_).put(piece);
  through_ = piece.through.place;
}

void Files::write() {
  if (unwritten_.empty()) return;
  MutexLock lock(mutex_);
  const std::shared_ptr<const storage::File> file = file_;
  lock.unlock();
  const std::string frame =
      frame_of(unwritten_, through_, after_, offset_, storage::Cipher::of(file->path()));
  file->write(offset_, frame);
  offset_ += frame.size();
  expanded_ += unwritten_.size();
  unwritten_.clear();
  lock.lock();
  LARCH_CHECK(!listed_.empty() && listed_.back().after == after_);
  bytes_ += frame.size();
  listed_.back().bytes += frame.size();
  listed_.back().age = {};
}

void Files::sync() {
  MutexLock lock(mutex_);
  const std::shared_ptr<const storage::File> file = file_;
  lock.unlock();
  try {
    if (file) file->sync();
  } catch (const std::system_error& error) {
    // Whatever the cause, a second try could succeed though the bytes are gone.
    throw std::system_error(std::make_error_code(std::errc::io_error), error.what());
  }
}

void Files::drop_oldest_while(const std::function<bool(const Listed&, Place, uint64_t)>& is_due) {
  for (;;) {
    MutexLock lock(mutex_);
    if (listed_.size() < 2 || !is_due(listed_[0], listed_[1].after, bytes_)) return;
    const storage::Path oldest = path_of(listed_.front().after);
    LARCH_CHECK(bytes_ >= listed_.front().bytes);
    bytes_ -= listed_.front().bytes;
    listed_.pop_front();
    lock.unlock();
    fs::remove(oldest);
  }
}

void Files::trim(uint64_t most_bytes, Duration longest, Instant now) {
  drop_oldest_while([&](const Listed& oldest, Place /*end*/, uint64_t bytes) {
    return bytes > most_bytes || oldest.age.at_least(now) > longest;
  });
}

void Files::drop_before(Place place) {
  drop_oldest_while([&](const Listed& /*oldest*/, Place end, uint64_t /*bytes*/) { return end < place; });
}

size_t Files::count_before(Place place) const {
  return static_cast<size_t>(std::ranges::lower_bound(listed_, place, {}, &Listed::after) - listed_.begin());
}

std::optional<Segment> Files::segment_at(size_t at) const {
  if (at >= listed_.size()) return std::nullopt;
  const auto next = at + 1 < listed_.size() ? std::optional(listed_[at + 1].after) : std::nullopt;
  return Segment{path_of(listed_[at].after), listed_[at].after, next, listed_[at].serial};
}

std::optional<Segment> Files::around(Place place) const {
  const MutexLock lock(mutex_);
  const size_t earlier = count_before(place);
  return earlier == 0 ? std::nullopt : segment_at(earlier - 1);
}

std::optional<Segment> Files::first_from(Place place) const {
  const MutexLock lock(mutex_);
  return segment_at(count_before(place));
}

uint64_t Files::bytes() const {
  const MutexLock lock(mutex_);
  return bytes_;
}

Duration Files::age() const {
  const MutexLock lock(mutex_);
  return listed_.empty() ? 0s : listed_.front().age.apparent();
}

}  // namespace larch::feed
