#include "journals/blocks.h"

#include <fcntl.h>

#include "journals/records.h"

namespace larch::journals {
namespace {

constexpr uint64_t kRootOfNames = 1;
constexpr uint32_t kLargestBlock = 64 << 10;
constexpr size_t kBlockHeaderBytes = 16;
constexpr size_t kRecordHeaderBytes = 4;
constexpr uint16_t kLastVersionWithShortPointers = 2;
constexpr std::string_view kEndOfKey{"\0\0", 2};
constexpr std::string_view kSubscriptOfPiece{"\0\2", 2};
constexpr std::string_view kValueInPieces{"\0", 1};

uint8_t level_of(std::string_view block) { return number_at<uint8_t>(block, 3); }

size_t pointer_bytes_in(std::string_view block) {
  return number_at<uint16_t>(block, 0) > kLastVersionWithShortPointers ? 8 : 4;
}

// How much of its key is that of the record before. A second byte counts only for long ones.
size_t shared_bytes_of(std::string_view record) {
  constexpr size_t kLong = 253;
  const size_t first = number_at<uint8_t>(record, 2);
  return first < kLong ? first : kLong + ((first - kLong) << 8) + number_at<uint8_t>(record, 3);
}

}  // namespace

Blocks::Blocks(const std::string& path) : path_(path), file_(path, O_RDONLY) {
  require(header_ && header_->block_bytes <= kLargestBlock);
}

void Blocks::require(bool holds) const {
  if (!holds) throw std::runtime_error(path_ + " is damaged, or its blocks are of an unknown form");
}

// After a root may come a tag, whether numbers sort as strings, and the number of a collation.
std::map<std::string, Blocks::Global> Blocks::globals() const {
  std::map<std::string, Global> globals;
  for (Cursor name(*this, kRootOfNames); name.next();) {
    const size_t tag = pointer_bytes_in(name.path_.back().bytes);
    const uint32_t collation = name.value_.size() > tag ? number_at<uint16_t>(name.value_, tag + 1)
                                                        : header_.value().default_collation;
    globals[name.key_.substr(0, name.key_.size() - 1)] = {name.pointer_in(name.value_), collation != 0};
  }
  return globals;
}

void Blocks::Cursor::enter(uint64_t number) {
  const Database& header = blocks_.header_.value();
  std::string bytes(header.block_bytes, '\0');
  const size_t read = blocks_.file_.read_into(header.start_of_blocks + number * bytes.size(), bytes);
  const size_t used = number_at<uint32_t>(bytes, 4);
  blocks_.require(kBlockHeaderBytes <= used && used <= read &&
                  (path_.empty() || level_of(bytes) + 1 == level_of(path_.back().bytes)));
  bytes.resize(used);
  path_.push_back({std::move(bytes), kBlockHeaderBytes});
}

uint64_t Blocks::Cursor::pointer_in(std::string_view value) const {
  return pointer_bytes_in(path_.back().bytes) == 8 ? number_at<uint64_t>(value, 0)
                                                   : number_at<uint32_t>(value, 0);
}

bool Blocks::Cursor::next() {
  while (!path_.empty()) {
    Block& block = path_.back();
    std::string_view record = std::string_view(block.bytes).substr(block.next_record);
    if (record.empty()) {
      path_.pop_back();
      continue;
    }
    const size_t size = number_at<uint16_t>(record, 0);
    const size_t pointer_bytes = level_of(block.bytes) > 0 ? pointer_bytes_in(block.bytes) : 0;
    blocks_.require(kRecordHeaderBytes + pointer_bytes <= size && size <= record.size());
    block.next_record += size;
    if (pointer_bytes > 0) {
      enter(pointer_in(record.substr(size - pointer_bytes)));
      continue;
    }
    blocks_.require(shared_bytes_of(record) <= key_.size());
    key_.resize(shared_bytes_of(record));
    key_ += record.substr(kRecordHeaderBytes, size - kRecordHeaderBytes);
    const size_t end = key_.find(kEndOfKey);
    blocks_.require(end != std::string::npos);
    value_.assign(key_, end + kEndOfKey.size());
    key_.resize(end + 1);
    if (key_.find(kSubscriptOfPiece) == std::string::npos) return true;
  }
  return false;
}

std::optional<std::string_view> Blocks::Cursor::value() const {
  return value_ == kValueInPieces ? std::nullopt : std::optional<std::string_view>(value_);
}

}  // namespace larch::journals
